# Bug 1151: fixed, slow
"""On a cluster, `accuracy.max_seconds` counts 5 layers for each repetition, however many the circuit has.

A circuit that lists its 400 layers therefore gets 80 times the `max_terms` of the same circuit as 80 repetitions of 5
layers, and exceeds its time limit many times. With --control the job has the second form.
"""

import sys
import time

from cluster_helpers import LocalCluster

IS_CONTROL = "--control" in sys.argv
QUBIT_COUNT = 24
STEP_COUNT = 80
MAX_SECONDS = 2
TIMEOUT_SECONDS = 5 * MAX_SECONDS


def build_bond_layer(letter, offset):
    qubits = range(offset, QUBIT_COUNT - 1, 2)
    return [{"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": 0.1 + qubit / 1000} for qubit in qubits]


step = [build_bond_layer(letter, offset) for letter in "XZ" for offset in (0, 1)]
step.append([{"pauli": f"X{qubit}", "angle": 0.07} for qubit in range(QUBIT_COUNT)])
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"layers": step, "repeat": STEP_COUNT} if IS_CONTROL else {"layers": step * STEP_COUNT},
    "observable": [{"pauli": "Z12", "coefficient": 1}],
    "initial_states": ["01" * (QUBIT_COUNT // 2)],
    "accuracy": {"max_seconds": MAX_SECONDS},
}
with LocalCluster("--workers", "2", "--threads", "1", "--memory", "1G") as cluster:
    job_id = cluster.submit_job(job)
    start_time = time.monotonic()
    status = cluster.wait_for_job(job_id, TIMEOUT_SECONDS)
    print(status["state"], f"after {time.monotonic() - start_time:.1f} s with", status["accuracy"], status["progress"])
if status["state"] != "succeeded":
    sys.exit(f"FAULT: a job with max_seconds {MAX_SECONDS} is {status['state']} after {TIMEOUT_SECONDS} s")
