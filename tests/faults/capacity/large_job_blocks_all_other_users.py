# Bug 840: fixed
"""A long job whose estimate exceeds 85% of the workers' memory fits and advances. Another user submits a 20 ms job.

That job must start in the reserve for small runs.
With --control the workers have 160 MiB instead of 108 MiB.
"""

import random
import sys
import time

from cluster_helpers import LocalCluster, wait_until

QUBIT_COUNT = 11
MEMORY = "160MiB" if "--control" in sys.argv else "108MiB"
TIMEOUT_SECONDS = 45
SMALL_JOB = {
    "qubits": 1,
    "circuit": {"gates": [{"pauli": "X0", "angle": 0.1}]},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"cutoff": 0},
}


def build_large_job():
    """Return a job whose operator saturates at 4**QUBIT_COUNT terms."""
    generator = random.Random(1)
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.1, 0.4)}
            for qubit in range(parity, QUBIT_COUNT - 1, 2)
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    layers.append(
        [
            {"pauli": f"{generator.choice('XZ')}{qubit}", "angle": generator.uniform(-0.5, 0.5)}
            for qubit in range(QUBIT_COUNT)
        ]
    )
    return {
        "qubits": QUBIT_COUNT,
        "circuit": {"layers": layers, "repeat": 3000},
        "observable": [{"pauli": "Z5", "coefficient": 1}],
        "initial_states": ["0" * QUBIT_COUNT],
        "truncation": {"cutoff": 1e-7},
    }


with LocalCluster("--workers", "2", "--threads", "4", "--memory", MEMORY) as cluster:
    large_job_id = cluster.submit_job(build_large_job(), cluster.issue_token("large"))
    assert wait_until(lambda: cluster.get_status(large_job_id)["term_count"] > 0.95 * 4**QUBIT_COUNT, 120)
    cluster.print_status("large job before:", large_job_id)
    start_time = time.monotonic()
    small_job_id = cluster.submit_job(SMALL_JOB, cluster.issue_token("light"))
    small_status = cluster.wait_for_job(small_job_id, TIMEOUT_SECONDS)
    cluster.print_status(f"small job after {time.monotonic() - start_time:.1f} s:", small_job_id)
    large_status = cluster.print_status("large job after:", large_job_id)
    for worker in cluster.call_api("GET", "/v1/cluster")["workers"]:
        print(worker["name"], "uses", worker["memory_used_bytes"] >> 20, "of", worker["memory_bytes"] >> 20, "MiB")
    assert large_status["state"] == "running", "setup: the large job does not fit"
    assert small_status["state"] == "succeeded", f"the small job has not ended within {TIMEOUT_SECONDS} s"
