"""Jobs with a tolerance or a list of cutoffs on a cluster."""

import pytest
from cluster_jobs import compute_reference, distribute_job, make_chain_job, make_gradient_job


def set_accuracy(job, **accuracy):
    return {**{key: value for key, value in job.items() if key != "truncation"}, "accuracy": accuracy}


JOBS = {
    "tolerance": lambda: set_accuracy(make_chain_job(repeat=6), tolerance=1e-2),
    "max_terms": lambda: set_accuracy(make_chain_job(repeat=12), tolerance=1e-3, max_terms=500),
    "budgets": lambda: {
        "model": {"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.05, "steps": 24},
        "observable": {"quantity": "spin", "site": 1},
        "accuracy": {"tolerance": 1e-2, "max_terms": 5000},
    },
    "gradient": lambda: set_accuracy(make_gradient_job(repeat=3), tolerance=1e-2),
    "cutoffs": lambda: make_chain_job(repeat=6, cutoff=[1e-2, 1e-4, 1e-3]),
    "trotter_error": lambda: {
        "model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.1, "steps": 4},
        "observable": {"quantity": "double_occupancy"},
        "accuracy": {"tolerance": 1e-3, "trotter_error": True},
    },
}


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("name", JOBS)
def test_estimates_equal_local_run(shared_cluster, name, worker_count):
    job = distribute_job(JOBS[name](), worker_count)
    points = shared_cluster.wait_for_result(shared_cluster.submit_job(job))["points"]
    assert points == compute_reference(job)["points"]
    assert all(
        None not in point["errors"][0] and len(point["errors"][0]) >= len(point["steps"]) > 0 for point in points
    )


def test_run_with_half_the_time_step_is_not_shared_with_the_full_one(shared_cluster):
    job = JOBS["trotter_error"]()  # Runs are shared only in jobs without `resources`.
    assert shared_cluster.wait_for_result(shared_cluster.submit_job(job))["points"] == compute_reference(job)["points"]


def test_refusal_keeps_the_best_estimates_and_resume_completes(shared_cluster):
    job = distribute_job(JOBS["tolerance"]() | {"resources": {"partitions": 4, "partition_capacity": 100}}, 2)
    job_id = shared_cluster.submit_job(job)
    refusal, reference = shared_cluster.wait_for_result(job_id, exit_code=3), compute_reference(job)
    assert (refusal["points"], refusal["error"]) == (reference["points"], reference["error"])
    assert len(refusal["points"][0]["errors"][0]) == 6
    shared_cluster.run_command("resume", job_id, "--partition-capacity", "1000000")
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(JOBS["tolerance"]())["points"]
