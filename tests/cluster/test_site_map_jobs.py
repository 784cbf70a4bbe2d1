"""Site maps whose equivalent sites share a run, on several workers and through a crash."""

import pytest
from cluster_jobs import compute_reference, distribute_job, make_quench_job
from job_scenarios import assert_job_recovers, submit_and_kill_worker

POLARON = {"up": [0, 2, 7, 8, 10, 13, 15], "down": [1, 3, 4, 6, 9, 11, 12, 14]}


def make_map_job(step_count, boundary, **fields):
    job = make_quench_job(step_count, 8, boundary=boundary, occupations=POLARON)
    return job | {"observable": {"quantity": "spin", "site": "all"}} | fields


@pytest.mark.parametrize(("boundary", "class_count"), [("periodic", 1), ("open", 3)])
def test_points_equal_local_run(shared_cluster, boundary, class_count):
    """Without orbits, even a small operator is spread over the workers."""
    job = distribute_job(make_map_job(6, boundary, symmetry=False, site_symmetry=True), 3)
    job_id = shared_cluster.submit_job(job)
    result = shared_cluster.wait_for_result(job_id)
    assert len(result["points"]) == 16
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["remote_branch_count"] > 0
    assert shared_cluster.get_status(job_id)["run_count"] == class_count


def test_tolerance_equals_local_run(shared_cluster):
    job = distribute_job(make_map_job(4, "open", accuracy={"tolerance": 0.02, "trotter_error": True}), 2)
    del job["truncation"]
    points = shared_cluster.wait_for_result(shared_cluster.submit_job(job))["points"]
    assert points == compute_reference(job)["points"]
    assert all(point["trusted_repetitions"] == [4] and len(point["trotter_errors"][0]) == 4 for point in points)


def test_refused_point_is_exported_and_resumed(shared_cluster):
    """The energy is the point after the 16 sites, and the run after their 3 classes."""
    job = make_map_job(3, "open", truncation={"cutoff": 1e-3}, symmetry=False, site_symmetry=True)
    job["observables"] = [job.pop("observable"), {"quantity": "energy"}]
    capacity = max(step["term_count"] for point in compute_reference(job)["points"][:16] for step in point["steps"]) * 3
    job_id = shared_cluster.submit_job(job | {"resources": {"partitions": 1, "partition_capacity": capacity}})
    error = shared_cluster.wait_for_result(job_id, exit_code=3)["error"]
    assert (error["point"], error["run"]) == (16, 3)
    assert len(shared_cluster.run_json_command("export", job_id, "--point", 16)["terms"]) >= error["term_count"]
    assert "no operator for point 3" in shared_cluster.run_command("export", job_id, "--point", 3, exit_code=1).stderr
    shared_cluster.run_command("resume", job_id, "--partition-capacity", 10**6)
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(job)["points"]


def test_points_survive_a_killed_worker(start_cluster):
    cluster = start_cluster(3)
    job = make_map_job(300, "periodic", truncation={"cutoff": 6e-4}, symmetry=False, site_symmetry=True)
    job = distribute_job(job, 3)
    assert_job_recovers(cluster, job, submit_and_kill_worker(cluster, job))
