"""Requests that resemble a retry, and batches that meet lost data."""

import json
import subprocess

from cluster_jobs import get_binary, make_chain_job
from local_cluster import wait_until
from test_refine import make_small_job, submit_and_wait


def list_attempts(cluster, job_id):
    events = [event for event in cluster.read_events("attempt_started", "coordinator") if event["job"] == job_id]
    return sorted(events, key=lambda event: event["time"])


def test_refinement_with_the_same_time_limit_and_more_terms_is_no_retry(shared_cluster):
    """Bug 1016."""
    job_id, _ = submit_and_wait(shared_cluster, make_small_job(tolerance=1e-3, max_terms=500))
    for max_terms, expected_count in ((1000, 1), (1000, 1), (2000, 2)):
        shared_cluster.run_command("refine", job_id, "--max-seconds", 600, "--max-terms", max_terms)
        shared_cluster.wait_for_result(job_id)
        status = shared_cluster.get_status(job_id)
        assert (status["accuracy"]["max_terms"], status["refinement_count"]) == (max_terms, expected_count)


def test_repeated_batch_keeps_a_saved_layer_whose_disks_are_late(start_cluster, tmp_path):
    """Bug 1015: it resumed the job from layer 0, which deleted the layer when the disks returned."""

    def start_batch():
        arguments = ["submit", tmp_path / "jobs", "--output-directory", tmp_path / "results"]
        return subprocess.Popen([get_binary(), *arguments, "--cluster", cluster.config_path])

    def swap_disks():
        cluster.kill_processes(*cluster.list_names("worker"))
        for name in cluster.list_names("worker"):
            path, other_path = cluster.directory / name, tmp_path / name
            other_path.mkdir(exist_ok=True)
            temporary_path = path.rename(tmp_path / "temporary")
            other_path.rename(path)
            temporary_path.rename(other_path)
        cluster.start_processes()

    cluster = start_cluster(2)
    (tmp_path / "jobs").mkdir()
    job = make_chain_job(repeat=100_000, checkpoint={"interval_seconds": 1}, resources={"workers": 1})
    (tmp_path / "jobs/long.json").write_text(json.dumps(job))
    with start_batch() as batch:
        try:
            (status,) = wait_until(lambda: cluster.run_json_command("jobs")["jobs"], "the job is submitted")
            cluster.wait_for_save(status["id"])
        finally:
            batch.kill()
    swap_disks()
    cluster.wait_for_status(status["id"], lambda status: status["lost_data"] == ["saved_layer"])
    start_count = len(list_attempts(cluster, status["id"]))
    # This job's result shows that the batch has polled the statuses.
    (tmp_path / "jobs/short.json").write_text(json.dumps(make_chain_job(repeat=50)))
    with start_batch() as batch:
        try:
            wait_until((tmp_path / "results/short.json").exists, "the batch has written the other result")
            assert cluster.get_status(status["id"])["lost_data"] == ["saved_layer"]
            swap_disks()
            attempts = wait_until(lambda: list_attempts(cluster, status["id"])[start_count:], "the job continues")
        finally:
            batch.kill()
    assert attempts[0]["layer"] > 0
