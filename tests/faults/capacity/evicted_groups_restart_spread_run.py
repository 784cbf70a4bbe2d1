# Bug 177: fixed
"""A cache eviction on one worker restarts a spread run: "an announcement names a link that does not exist".

The run has more than 128 round groups in a repetition, and keeps the first 128 in its cache. Another user's job
briefly takes the memory of one member, which evicts its groups without a crossing gate. That member then keeps later
groups that its peer discards, and names their links in the next repetition.

With --control, the second job is not submitted. Needs helpers of faults/engine.
"""

import math
import sys

from cluster_helpers import LocalCluster, wait_until

SIZE, PERIOD_STEP_COUNT, TIME_STEP = 8, 50, 0.01
SITE_COUNT = SIZE * SIZE


def list_hops(first, second):
    middle = " ".join(f"Z{qubit}" for qubit in range(first + 1, second))
    return [f"{letter}{first} {middle} {letter}{second}" for letter in "XY"]


def build_driven_job():
    """Returns a Hubbard circuit whose hopping oscillates with a period of PERIOD_STEP_COUNT steps."""
    bond_sets = [
        [(site, site + distance) for site in range(SITE_COUNT) if site // distance % SIZE in range(parity, SIZE - 1, 2)]
        for distance in (1, SIZE)
        for parity in (0, 1)
    ]
    layers = []
    for step in range(PERIOD_STEP_COUNT):
        hopping = 0.3 + 2 * math.cos(2 * math.pi * (step + 0.3) / PERIOD_STEP_COUNT)
        layers += [
            [
                {"pauli": pauli, "angle": -hopping * TIME_STEP}
                for offset in (0, SITE_COUNT)
                for first, second in bonds
                for pauli in list_hops(offset + first, offset + second)
            ]
            for bonds in bond_sets
        ]
        layers.append(
            [{"pauli": f"Z{site} Z{site + SITE_COUNT}", "angle": 2 * TIME_STEP} for site in range(SITE_COUNT)]
        )
    return {
        "qubits": 2 * SITE_COUNT,
        "circuit": {"layers": layers, "repeat": 7},
        "initial_states": ["01" * SITE_COUNT],
        "observable": [{"pauli": f"Z{(SIZE + 1) * (SIZE // 2)}", "coefficient": 1}],
        "truncation": {"cutoff": 1e-5},
        "resources": {"workers": 2},
    }


def build_oversized_job(qubit_count=30):
    layer = [{"pauli": f"X{qubit}", "angle": 0.3 + qubit / 100} for qubit in range(qubit_count)]
    return {
        "qubits": qubit_count,
        "circuit": {"layers": [layer]},
        "initial_states": ["0" * qubit_count],
        "observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in range(qubit_count)), "coefficient": 1}],
        "truncation": {"cutoff": 0},
    }


def list_attempt_lines(cluster):
    lines = [line for path in cluster.directory.glob("logs/worker*") for line in path.read_text().splitlines()]
    return sorted(line for line in lines if '"attempt_' in line)


with LocalCluster("--workers", "2", "--threads", "2", "--memory", "500MiB") as cluster:
    token = cluster.issue_token("other")
    job_id = cluster.submit_job(build_driven_job())
    assert wait_until(lambda: cluster.get_status(job_id)["layer"] >= 1000, 120, 0.05)
    if "--control" not in sys.argv:
        other_id = cluster.submit_job(build_oversized_job(), token)
        wait_until(
            lambda: any(other_id in line and "attempt_ended" in line for line in list_attempt_lines(cluster)), 5, 0.01
        )
        cluster.call_api("POST", f"/v1/jobs/{other_id}/cancel")
    status = cluster.wait_for_job(job_id, 240)
    lines = [line for line in list_attempt_lines(cluster) if "attempt_ended" in line]
    print(*(line[:330] for line in lines), sep="\n")
    print(f"state {status['state']}, recovery_count {status['recovery_count']}")
sys.exit(1 if status["state"] != "succeeded" or status["recovery_count"] else 0)
