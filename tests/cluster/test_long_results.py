"""Results that travel as files, and the points of refused jobs."""

import pytest
from cluster_jobs import compute_reference, distribute_job, make_chain_job, remove_capacity
from large_jobs import make_long_job
from local_cluster import wait_until

FILE_REPEAT = 1000  # A result with this many steps is too long for a heartbeat.


def count_partial_steps(cluster, job_id):
    return len(cluster.fetch_document(f"/v1/jobs/{job_id}/progress")["points"][0]["steps"])


def test_long_results_survive_the_loss_of_the_leader_and_a_worker(start_cluster):
    cluster = start_cluster(3)
    job = make_long_job(FILE_REPEAT, point_count=100)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["finished_run_count"] > 10)
    cluster.kill_processes(cluster.get_leader(), "worker-1")
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(job)["points"]
    wait_until(
        lambda: not any(cluster.list_files(name, "*.result") for name in ("worker-0", "worker-2")),
        "the result files are deleted",
    )


def test_progress_of_a_long_run_passes_what_a_heartbeat_holds(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(distribute_job(make_chain_job(qubit_count=3, repeat=1_000_000), 2, 1_000_000))
    wait_until(lambda: count_partial_steps(cluster, job_id) > FILE_REPEAT, "the progress has a long result")


def test_long_partial_result_of_a_paused_job_survives_a_restart_of_the_cluster(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(distribute_job(make_chain_job(qubit_count=3, repeat=1_000_000), 2, FILE_REPEAT))
    cluster.wait_for_save(job_id)
    wait_until(lambda: count_partial_steps(cluster, job_id) > FILE_REPEAT, "the progress has a long result")
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    cluster.wait_for_status(job_id, lambda status: status["state"] == "paused" and not status["workers"])
    cluster.stop_processes()
    cluster.start_processes()
    wait_until(lambda: count_partial_steps(cluster, job_id) > FILE_REPEAT, "the new leader has the long result")


def test_long_result_is_restored_from_a_checkpoint(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(make_long_job(6000, checkpoint={"keep_operator": True}))
    cluster.wait_for_result(job_id)
    cluster.run_command("extend", job_id, "--repeat", 6010)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(make_long_job(6010))["points"]
    assert cluster.read_events("restore_started", "worker")


def test_job_pauses_while_no_disk_accepts_its_result(start_cluster):
    cluster = start_cluster(1)
    job = make_long_job(FILE_REPEAT)
    with cluster.fill_disks("worker-0"):
        job_id = cluster.submit_job(job)
        assert "the disk of worker-0" in cluster.wait_for_state(job_id, "paused")["message"]
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(job)["points"]


@pytest.mark.parametrize("worker_count", [1, 3])
def test_refused_job_has_the_points_of_a_local_run(start_cluster, worker_count):
    cluster = start_cluster(worker_count)
    resources = {"partitions": 4, "partition_capacity": 100}
    job = make_chain_job(qubit_count=5, repeat=6, cutoff=[0.1, 1e-5, 0.2, 1e-4, 0.15], resources=resources)
    job_id = cluster.submit_job(job)
    refusal, expected = cluster.wait_for_result(job_id, exit_code=3), compute_reference(job)
    assert [point["finished"] for point in refusal["points"]] == [True, False, True, False, True]
    assert (refusal["points"], refusal["error"]) == (expected["points"], expected["error"])
    terms = cluster.run_json_command("export", job_id, "--point", 1)["terms"]
    assert len(terms) == refusal["points"][1]["steps"][-1]["term_count"]
    cluster.run_command("resume", job_id, "--partition-capacity", 10_000)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(remove_capacity(job))["points"]


def test_status_of_a_succeeded_job_states_its_accuracy(shared_cluster):
    job = make_long_job(5, accuracy={"tolerance": 1e-3})
    del job["truncation"]
    job_id = shared_cluster.submit_job(job)
    assert "within 0.001" in shared_cluster.wait_for_state(job_id, "succeeded")["message"]
