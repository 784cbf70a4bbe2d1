"""Jobs that fit the workers only if their terms are spread evenly."""

import pytest
from cluster_jobs import compute_reference, make_chain_job

WORKER_COUNT = 4


def make_two_chain_job():
    """Return a job whose second, small term grows late, on qubits that the first term never reaches."""
    first_layers = make_chain_job(qubit_count=8)["circuit"]["layers"]
    second_layers = make_chain_job(seed=1, qubit_count=9)["circuit"]["layers"]
    for gate in (gate for layer in second_layers for gate in layer):
        gate["pauli"] = " ".join(f"{factor[0]}{int(factor[1:]) + 8}" for factor in gate["pauli"].split())
    joint_layers = [first + second for first, second in zip(first_layers, second_layers, strict=True)]
    return {
        "qubits": 17,
        "circuit": {"layers": 3 * joint_layers + 3 * first_layers},
        "observable": [{"pauli": "Z4", "coefficient": 1}, {"pauli": "Z12", "coefficient": 1e-4}],
        "initial_states": ["0" * 17],
        "truncation": {"cutoff": 1e-16},
        "resources": {"workers": WORKER_COUNT},
    }


# Bugs 1139 and 1140.
@pytest.mark.large
def test_growth_that_the_planner_misses_fits_the_index_ceiling(start_cluster):
    job = make_two_chain_job()
    expected = compute_reference(job)
    index_ceiling = int(1.15 * expected["statistics"]["peak_stored_term_count"] / WORKER_COUNT)
    cluster = start_cluster(WORKER_COUNT, f"--worker-option=--index-ceiling={index_ceiling}")
    assert cluster.wait_for_result(cluster.submit_job(job))["points"] == expected["points"]
