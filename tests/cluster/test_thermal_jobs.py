"""Thermal initial states on several workers, and through a crash."""

import pytest
from cluster_jobs import compute_reference, distribute_job, make_quench_job
from job_scenarios import assert_job_recovers, submit_and_kill_worker

THERMAL_SEA = {"fermi_sea": {"up": 6.5, "down": 8, "temperature": 0.5}}
GIBBS_STATE = {"thermal": {"temperature": 4, "chemical_potential": -1, "interaction": 2, "samples": 128}}


@pytest.mark.parametrize("truncation", [{"cutoff": [4e-3, 1e-3]}, {"max_terms": 2000}])
@pytest.mark.parametrize("state", [THERMAL_SEA, GIBBS_STATE], ids=["fermi-sea", "gibbs"])
def test_points_equal_local_run(shared_cluster, state, truncation):
    """Without a symmetry, even a small operator is spread over the workers."""
    job = make_quench_job(4, 8, occupations=state) | {"truncation": truncation, "symmetry": False}
    job = distribute_job(job, 3)
    points = shared_cluster.wait_for_result(shared_cluster.submit_job(job))["points"]
    assert points == compute_reference(job)["points"]
    assert any(points[-1]["corrections"][0])


@pytest.mark.parametrize(("state", "cutoff"), [(THERMAL_SEA, 6e-4), (GIBBS_STATE, 1.5e-3)], ids=["fermi-sea", "gibbs"])
def test_points_survive_a_killed_worker(start_cluster, state, cutoff):
    cluster = start_cluster(3)
    job = make_quench_job(300, 8, occupations=state) | {"truncation": {"cutoff": cutoff}, "symmetry": False}
    job = distribute_job(job, 3)
    assert_job_recovers(cluster, job, submit_and_kill_worker(cluster, job))
