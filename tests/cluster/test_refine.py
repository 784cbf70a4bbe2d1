"""`refine`, and the conversion of `accuracy.max_seconds` at submission."""

import json

from cluster_jobs import compute_reference, distribute_job, make_chain_job
from local_cluster import wait_until


def make_series_job(**accuracy):
    """Return a quench that reaches term budgets, and has enough work for its levels to be stored."""
    return {
        "model": {"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.05, "steps": 32},
        "observable": {"quantity": "spin", "site": 1},
        "accuracy": {"tolerance": 0.01, "max_terms": 5000} | accuracy,
    }


def make_small_job(**accuracy):
    job = make_chain_job(qubit_count=4, repeat=4, accuracy=accuracy)
    del job["truncation"]
    return job


def submit_and_wait(cluster, job):
    job_id = cluster.submit_job(job)
    return job_id, cluster.wait_for_result(job_id)


def count_reuses(cluster, job_id):
    return sum(event["job"] == job_id for event in cluster.read_events("series_state_restored", "worker"))


def test_refined_job_reuses_its_levels_and_equals_a_fresh_job(start_cluster):
    cluster = start_cluster(3)
    job_id, first = submit_and_wait(cluster, distribute_job(make_series_job(), 2, interval_layers=1000))
    [manifest] = cluster.read_manifests()
    assert cluster.count_copies(manifest["files"][0]["name"]) == 2
    assert cluster.api.send_request("GET", f"/v1/jobs/{job_id}/operator").status == 409

    cluster.kill_processes(cluster.get_leader())
    wait_until(lambda: cluster.fetch_document("/v1/cluster")["under_replicated_job_count"] == 0, "the files are known")
    for _ in range(2):  # The second request is a retry.
        status = cluster.run_json_command("refine", job_id, "--max-terms", "1e4")
        assert (status["refinement_count"], status["accuracy"]["max_terms"]) == (1, 10_000)
    refined = cluster.wait_for_result(job_id)
    assert refined["points"] == compute_reference(make_series_job(max_terms=10_000))["points"] != first["points"]
    assert count_reuses(cluster, job_id) > 0
    assert cluster.fetch_document(f"/v1/jobs/{job_id}/input")["accuracy"] == {"tolerance": 0.01, "max_terms": 10_000}

    cluster.run_command("delete", job_id)
    workers = cluster.list_names("worker")
    wait_until(lambda: not any(cluster.list_files(name) for name in workers), "the job's files are deleted")


def test_lost_levels_are_no_lost_data_and_are_recomputed(start_cluster):
    cluster = start_cluster(2)
    job_id, _ = submit_and_wait(cluster, make_series_job())
    assert len(cluster.read_manifests()) == 1
    workers = cluster.list_names("worker")
    cluster.kill_processes(*workers)
    for name in workers:
        cluster.erase_disk(name)
    cluster.start_processes()
    wait_until(lambda: not cluster.read_manifests(), "the manifest of the lost state is deleted")
    assert cluster.get_status(job_id)["lost_data"] == []

    cluster.run_command("refine", job_id, "--max-terms", 10_000)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(make_series_job(max_terms=10_000))["points"]
    assert count_reuses(cluster, job_id) == 0


def test_job_succeeds_if_its_levels_cannot_be_stored_twice(start_cluster):
    cluster = start_cluster(2)
    with cluster.fill_disks("worker-1"):
        _, result = submit_and_wait(cluster, make_series_job())
    assert result["points"] == compute_reference(make_series_job())["points"]
    assert cluster.read_manifests() == []


def test_small_job_is_recomputed_for_a_smaller_tolerance(shared_cluster):
    job_id, first = submit_and_wait(shared_cluster, make_small_job(tolerance=0.1))
    shared_cluster.run_command("refine", job_id, "--tolerance", "1e-4")
    expected = compute_reference(make_small_job(tolerance=1e-4))["points"]
    assert shared_cluster.wait_for_result(job_id)["points"] == expected != first["points"]


def test_cancelled_refinement_keeps_the_result_and_the_levels(start_cluster):
    cluster = start_cluster(2)
    job_id, first = submit_and_wait(cluster, make_series_job())
    cluster.run_command("refine", job_id, "--tolerance", "1e-9", "--max-terms", "1e6")
    wait_until(lambda: count_reuses(cluster, job_id) > 0, "the refinement has started")
    cluster.run_command("cancel", job_id)
    assert cluster.run_json_command("result", job_id, "--previous")["points"] == first["points"]

    cluster.run_command("refine", job_id, "--tolerance", "0.01", "--max-terms", 10_000)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(make_series_job(max_terms=10_000))["points"]
    assert len({event["step"] for event in cluster.read_events("series_state_restored", "worker")}) == 1
    assert count_reuses(cluster, job_id) > 1


def test_requests_that_raise_nothing_are_refused(shared_cluster):
    job_id, _ = submit_and_wait(shared_cluster, make_small_job(tolerance=0.1, max_terms=1000))
    cutoff_id, _ = submit_and_wait(shared_cluster, make_chain_job(qubit_count=4, repeat=2))
    for target_id, body, expected_status, expected_message in [
        (job_id, {}, 400, "expected at least one of"),
        (job_id, {"tolerance": 0.2}, 400, "tolerance: expected at most the job's 0.1, got 0.2"),
        (job_id, {"tolerance": 0}, 400, "tolerance: expected a finite, positive number"),
        (job_id, {"tolerance": 0.01, "max_terms": 999}, 400, "max_terms: expected at least the job's 1000, got 999"),
        (job_id, {"max_terms": 1000}, 400, "already has"),
        (job_id, {"max_work": 1e9}, 400, "max_work: the job has none"),
        (cutoff_id, {"max_terms": 1000}, 409, 'only a job with "accuracy"'),
    ]:
        response = shared_cluster.api.send_request("POST", f"/v1/jobs/{target_id}/refine", body)
        assert (response.status, expected_message in response.body["error"]["message"]) == (expected_status, True), body
    assert shared_cluster.get_status(job_id)["refinement_count"] == 0


def test_batch_does_not_take_the_result_of_a_refined_job(shared_cluster):
    job = make_small_job(tolerance=0.1)
    arguments = ("submit", "-", "--wait", "--quiet", "--request-id", "refined-batch")
    first = shared_cluster.run_json_command(*arguments, input_text=json.dumps(job))
    shared_cluster.run_command("refine", first["id"], "--tolerance", "1e-4")
    shared_cluster.wait_for_result(first["id"])
    assert shared_cluster.run_json_command(*arguments, input_text=json.dumps(job))["points"] == first["points"]


def test_time_limit_is_stored_as_a_term_limit(shared_cluster):
    job_id, result = submit_and_wait(shared_cluster, make_small_job(tolerance=1e-3, max_seconds=2))
    stored = shared_cluster.fetch_document(f"/v1/jobs/{job_id}/input")
    max_terms = shared_cluster.get_status(job_id)["accuracy"]["max_terms"]
    assert stored["accuracy"] == {"tolerance": 1e-3, "max_terms": max_terms}
    assert result["points"] == compute_reference(stored)["points"]

    accuracy = shared_cluster.run_json_command("refine", job_id, "--max-seconds", 20)["accuracy"]
    assert accuracy["max_seconds"] == 20
    assert accuracy["max_terms"] > max_terms
    shared_cluster.wait_for_result(job_id)
    assert shared_cluster.fetch_document(f"/v1/jobs/{job_id}/input")["accuracy"]["max_terms"] == accuracy["max_terms"]
