"""Disks on which the kernel returns ENOSPC."""

import pytest
from cluster_jobs import compute_reference, distribute_job, make_chain_job
from job_scenarios import kill_all_workers
from local_cluster import wait_until


def assert_saves_continue(cluster, job_id):
    """Wait for a later save, and compare all values up to it with those of a run without faults."""
    saved_layer = cluster.wait_for_save(job_id, after_layer=cluster.get_status(job_id)["layer"])["saved_layer"]
    repeat = saved_layer // 3

    def get_values():
        values = cluster.run_json_command("result", job_id, "--partial")["points"][0]["values"]
        return values[0][:repeat] if values and len(values[0]) >= repeat else None

    expected = compute_reference(make_chain_job(repeat=repeat))["points"][0]["values"][0]
    assert wait_until(get_values, f"{repeat} values") == expected


@pytest.mark.parametrize("file_bytes", [2**24, 0], ids=["blocks", "inodes"])
def test_job_is_restored_from_full_disk(small_disk, start_cluster, tmp_path, file_bytes):
    for name in ("worker-0", "worker-1"):
        small_disk.link_directory(tmp_path / "cluster-0" / name)
    cluster = start_cluster(2)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=100_000), 2))
    cluster.wait_for_save(job_id)
    with small_disk.exhaust_space(file_bytes):
        cluster.wait_for_status(job_id, lambda status: "No space left on device" in status["message"])
        saved_layer = kill_all_workers(cluster, job_id)["saved_layer"]
        cluster.start_processes()
        wait_until(lambda: cluster.read_events("restore_started", "worker"), "the saved layer is read")
        status = cluster.wait_for_status(
            job_id, lambda status: status["workers"] and status["layer"] > saved_layer + 30
        )
        assert status["saved_layer"] >= saved_layer
    assert_saves_continue(cluster, job_id)


def test_accepted_jobs_survive_full_disk_of_all_etcd_members(small_disk, start_cluster, tmp_path):
    for name in ("etcd-0", "etcd-1", "etcd-2", "worker-0", "worker-1"):
        small_disk.link_directory(tmp_path / "cluster-0" / name)
    cluster = start_cluster(2)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=100_000), 2))
    cluster.wait_for_save(job_id)
    short_job = make_chain_job(repeat=2)
    accepted_job_ids = []

    def submit_until_unavailable():
        response = cluster.api.send_once(0, "POST", "/v1/jobs", short_job, timeout=60)
        assert response.status in (201, 503)
        if response.status == 201:
            accepted_job_ids.append(response.body["id"])
        return response.status == 503

    wait_until(lambda: not submit_until_unavailable(), "a job is accepted")
    with small_disk.exhaust_space():
        wait_until(submit_until_unavailable, "etcd runs out of space")
    cluster.kill_processes(*cluster.list_names())
    cluster.start_processes()
    assert_saves_continue(cluster, job_id)
    cluster.run_command("cancel", job_id)
    assert accepted_job_ids
    for accepted_job_id in accepted_job_ids:
        assert cluster.wait_for_result(accepted_job_id)["points"] == compute_reference(short_job)["points"]
