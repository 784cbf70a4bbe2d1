# Bug 437: fixed
"""Just after a leader change, `result --partial` of a running sweep omits its finished points, with all workers up.

`--control` kills a coordinator that does not lead. With `--files` the finished point is in files on the workers.
"""

import json
import sys
import time

from capacity_helpers import exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

QUBIT_COUNT = 10
job = build_long_result_job(0, repeat=60_000 if "--files" in sys.argv else 3000)
job["qubits"] = QUBIT_COUNT
job["initial_states"] = [state * (QUBIT_COUNT // 2) for state in job["initial_states"]]
job["circuit"]["gates"] += [
    {"pauli": pauli, "parameter": "coupling"}
    for qubit in range(2, QUBIT_COUNT)
    for pauli in (f"Z{qubit - 1} Z{qubit}", f"X{qubit}", f"Z{qubit}")
]
job["parameters"] = [{"coupling": 0.0}, {"coupling": 0.3}]


def count_first_point_steps():
    process = cluster.run_command("result", job_id, "--partial")
    assert process.returncode == 0, process.stderr
    return len(json.loads(process.stdout)["points"][0]["steps"])


with Cluster(worker_count=2) as cluster:
    job_id, expected_count = cluster.submit_job(job | {"resources": {"workers": 1}}), job["circuit"]["repeat"]
    assert wait_until(lambda: count_first_point_steps() == expected_count, 120, 1), "precondition: a finished point"
    assert wait_until(lambda: cluster.list_outcome_batches(job_id), 120, 0.2), "precondition: the point is saved"
    print("batch files:", cluster.list_holders("*outcomes*"))
    step_counts = []
    for _ in range(4):
        leader_name = cluster.find_leader()
        name = min(set(cluster.list_names("coordinator")) - {leader_name}) if IS_CONTROL else leader_name
        cluster.kill_process(name)
        cluster.restart_process(name)
        step_counts.append(count_first_point_steps())
        start_time = time.monotonic()
        assert wait_until(lambda: count_first_point_steps() == expected_count, 60), "the point did not return"
        print(f"{step_counts[-1]} steps at first, and all after {time.monotonic() - start_time:.1f} s")
    print("started runs:", [event.get("run") for event in cluster.list_log_events("coordinator", "attempt_started")])
exit_with_verdict(min(step_counts) < expected_count, f"steps of the finished point: {step_counts} of {expected_count}")
