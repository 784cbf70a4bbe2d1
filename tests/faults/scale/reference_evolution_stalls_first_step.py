# Bug 403: fixed
"""A job with error bars, 30,000 small rotations and 400 repetitions stays `running` at layer 0 for over 30 s.

Correlated hopping merges all modes into one Gaussian group. The first step evolves that reference through the 368
repetitions of its horizon. `--control` has one cutoff, and so no reference.
"""

import random
import sys

from cluster_helpers import LocalCluster, wait_until

QUBIT_COUNT, HOPPING_DISTANCE, BLOCK_COUNT, REPETITION_COUNT = 150, 20, 72, 400
TIMEOUT_SECONDS = 30
generator = random.Random(1)


def build_hopping_string(first, last):
    return " ".join(f"{'X' if qubit in (first, last) else 'Z'}{qubit}" for qubit in range(first, last + 2))


strings = [
    build_hopping_string(first, first + distance)
    for distance in (HOPPING_DISTANCE, 1)
    for first in range(QUBIT_COUNT - distance - 1)
]
strings += [f"Z{first} Z{first + 12}" for first in range(QUBIT_COUNT - 12)]
gates = [{"pauli": string, "angle": generator.uniform(5e-6, 1e-5)} for string in strings * BLOCK_COUNT]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": gates, "repeat": REPETITION_COUNT},
    "initial_states": ["0" * QUBIT_COUNT],
    "observable": [{"pauli": "Z75", "coefficient": 1}],
    "truncation": {"cutoff": 1e-2 if "--control" in sys.argv else [3e-2, 1e-2]},
}

with LocalCluster("--workers", "1", "--threads", "2", "--memory", "2GiB") as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: cluster.get_status(job_id).get("state", "queued") != "queued", 300)

    def has_advanced_or_paused():
        status = cluster.get_status(job_id)
        return status.get("layer", 0) > 0 or status.get("state") == "paused"

    is_promise_kept = wait_until(has_advanced_or_paused, TIMEOUT_SECONDS)
    cluster.print_status("final status", job_id)
sys.exit(0 if is_promise_kept else 1)
