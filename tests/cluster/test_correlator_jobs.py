"""Correlators on several workers, and through a crash."""

import pytest
from cluster_jobs import compute_reference, distribute_job, make_quench_job
from job_scenarios import assert_job_recovers, submit_and_kill_worker

OBSERVABLES = {
    "spin": {"correlator": "spin", "source": 5, "probes": "all"},
    "green": {"correlator": "green", "source": 5, "probes": "all", "kind": "anticommutator"},
    "otoc": {"correlator": "otoc", "source": 5, "probes": "all"},
    "connected": {"quantity": "spin_correlation", "sites": [5, "all"], "connected": True},
}
MIXED_STATE = {"densities": {"up": 0.5, "down": 0.5}}


def make_correlator_job(name, step_count, **fields):
    states = ["neel"] if name == "connected" else ["neel", MIXED_STATE]
    return make_quench_job(step_count, 8, occupations=states) | {"observable": OBSERVABLES[name]} | fields


@pytest.mark.parametrize("name", OBSERVABLES)
def test_points_equal_local_run(shared_cluster, name):
    """Without a symmetry, even a small operator is spread over the workers."""
    job = distribute_job(make_correlator_job(name, 6, symmetry=False), 3)
    result = shared_cluster.wait_for_result(shared_cluster.submit_job(job))
    assert len(result["points"]) == 16
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["remote_branch_count"] > 0


def test_tolerance_equals_local_run(shared_cluster):
    job = distribute_job(make_correlator_job("green", 4, accuracy={"tolerance": 0.02, "trotter_error": True}), 2)
    del job["truncation"]
    points = shared_cluster.wait_for_result(shared_cluster.submit_job(job))["points"]
    assert points == compute_reference(job)["points"]
    assert all(point["trusted_repetitions"] == [4, 4] and len(point["trotter_errors"][0]) == 4 for point in points)


@pytest.mark.parametrize("name", ["green", "connected"])
def test_points_survive_a_killed_worker(start_cluster, name):
    cluster = start_cluster(3)
    job = distribute_job(make_correlator_job(name, 120, truncation={"cutoff": 6e-4}, symmetry=False), 3)
    assert_job_recovers(cluster, job, submit_and_kill_worker(cluster, job))
