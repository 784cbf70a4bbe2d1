# Bug 431: fixed
"""`result --partial` of a running or failed sweep fails while the two holders of a batch are down.

--control kills only one of the holders.
"""

import json
import signal

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, is_process_alive, wait_until

# The first point ends within seconds. The operator of the second spreads over all qubits, so it takes hours.
QUBIT_COUNT = 10
job = build_long_result_job(0, repeat=60_000)
job["qubits"] = QUBIT_COUNT
job["initial_states"] = [state * (QUBIT_COUNT // 2) for state in job["initial_states"]]
job["circuit"]["gates"] += [
    {"pauli": pauli, "parameter": "coupling"}
    for qubit in range(2, QUBIT_COUNT)
    for pauli in (f"Z{qubit - 1} Z{qubit}", f"X{qubit}", f"Z{qubit}")
]
job["parameters"] = [{"coupling": 0.0}, {"coupling": 0.3}]


def list_finished_indices():
    process = cluster.run_command("result", job_id, "--partial", "--timeout", 5)
    if process.returncode != 0:
        print(process.stderr.strip())
        return None
    return [index for index, point in enumerate(json.loads(process.stdout)["points"]) if point["operator_digest"]]


def crash_running_worker():
    """Crash the worker of the job's attempt, if it has one. Return whether the job has failed."""
    status = cluster.get_status(job_id)
    for name in set(status["workers"]) - set(killed_names):
        cluster.send_signal(name, signal.SIGTRAP)
        assert wait_until(lambda name=name: not is_process_alive(cluster.processes[name]["pid"]), 60)
        cluster.restart_process(name)
    return status["state"] == "failed"


with Cluster(worker_count=4) as cluster:
    job_id = cluster.submit_job(job | {"resources": {"workers": 1}, "checkpoint": {"restart_timeout_seconds": 1}})
    pattern = f"*{job_id}-outcomes*"
    holders = wait_until(lambda: [names for names in cluster.list_holders(pattern).values() if len(names) >= 2], 300)
    assert holders, "precondition: a batch on workers"
    assert wait_until(lambda: cluster.list_outcome_batches(job_id), 60, 1), (
        "precondition: the job's record names the batch"
    )
    killed_names = sorted(holders[0])[: 1 if IS_CONTROL else 2]
    for name in killed_names:
        cluster.kill_process(name)
    assert wait_until(lambda: all(cluster.get_worker_status(name)["state"] == "down" for name in killed_names), 60)
    assert wait_until(lambda: cluster.get_status(job_id)["state"] == "running", 120), "precondition: the job continues"
    running_indices = wait_until(lambda: (indices := list_finished_indices()) is not None and [indices], 30, 1)
    assert wait_until(crash_running_worker, 300, 1), "precondition: the job fails"
    failed_indices = wait_until(lambda: (indices := list_finished_indices()) is not None and [indices], 30, 1)
    print(f"finished points of the running job: {running_indices}; of the failed job: {failed_indices}")
    assert running_indices
    assert failed_indices
    cluster.start_processes()
    assert wait_until(lambda: list_finished_indices() == [0], 60, 1)
