"""Time series under a pulse on several workers, and through a crash."""

import math

from cluster_jobs import compute_reference, distribute_job, make_quench_job
from job_scenarios import assert_job_recovers, submit_and_kill_worker


def make_pulse_job(step_count, output_steps, quantities):
    pulse = {"values": [math.sin(0.5 * step) for step in range(step_count)]}
    job = make_quench_job(step_count, 5, vector_potential=[pulse, 0], output_steps=output_steps)
    del job["observable"]
    return job | {"observables": quantities, "symmetry": False}


def test_all_steps_equal_local_run(shared_cluster):
    job = distribute_job(
        make_pulse_job(3, "all", [{"quantity": "energy"}, {"quantity": "current", "sites": [5, 6]}]), 3
    )
    job["truncation"] = {"cutoff": [1e-2, 3e-3]}
    result = shared_cluster.wait_for_result(shared_cluster.submit_job(job))
    assert len(result["points"]) == 12
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["remote_branch_count"] > 0


def test_current_survives_a_killed_worker(start_cluster):
    cluster = start_cluster(3)
    job = distribute_job(make_pulse_job(120, [120], [{"quantity": "current", "sites": [5, 6]}]), 3)
    job["truncation"] = {"cutoff": 2e-4}
    assert_job_recovers(cluster, job, submit_and_kill_worker(cluster, job))
