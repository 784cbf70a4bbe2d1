# Bug 104: fixed
"""A job that crashes its worker is retried without limit, so another user's job on those workers never advances.

The crashing job is a layer of T gates on 2,048 qubits. Dead workers are restarted after 1 s, as a supervisor does.
The other job runs on all three workers with default checkpoints. The script passes if the crash is fixed or contained.

--control uses 2,040 qubits, which crash nothing.
"""

import sys
import time

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster, is_process_alive

DURATION_SECONDS, GRACE_SECONDS = 90, 60


def build_crashing_job(qubit_count):
    hopping_layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": 0.001}
            for qubit in range(index % 2, qubit_count - 1, 2)
            for letter in "XY"
        ]
        for index in range(14)
    ]
    return {
        "qubits": qubit_count,
        "circuit": {"layers": [*hopping_layers, [{"gate": "t", "qubits": [qubit]} for qubit in range(qubit_count)]]},
        "observable": [
            {"pauli": " ".join(f"X{qubit}" for qubit in range(qubit_count)), "coefficient": 1},
            {"pauli": "Z5", "coefficient": 1},
        ],
        "initial_states": ["0" * qubit_count],
        "truncation": {"cutoff": 0.05},
    }


with Cluster(memory="512MiB") as cluster:
    other_id = cluster.call_api(
        "POST",
        "/v1/jobs?user=bob",
        build_ising_job(200, cutoff=1e-7, size=(2, 5), resources={"workers": 3}, symmetry=False),
    )["id"]
    crashing_id = cluster.call_api("POST", "/v1/jobs?user=alice", build_crashing_job(2040 if IS_CONTROL else 2048))[
        "id"
    ]
    start_time, crash_times = time.monotonic(), []
    while time.monotonic() < start_time + DURATION_SECONDS:
        dead_names = [
            name for name in cluster.list_names("worker") if not is_process_alive(cluster.processes[name]["pid"])
        ]
        crash_times += [round(time.monotonic() - start_time)] * len(dead_names)
        time.sleep(1)
        for name in dead_names:
            cluster.restart_process(name)
        statuses = [cluster.get_status(job_id) for job_id in (crashing_id, other_id)]
        if all(status["finished_at"] for status in statuses):
            break
for label, status in zip(("the crashing job", "the other job"), statuses, strict=False):
    print(
        f"{label}: {status['state']} at layer {status['layer']} of {status['layer_count']}, "
        f"{status['recovery_count']} recoveries; {status['message']}"
    )
has_fault = max(crash_times, default=0) > GRACE_SECONDS
print(f"{'FAULT' if has_fault else 'OK'}: workers crashed after {crash_times} s")
sys.exit(has_fault)
