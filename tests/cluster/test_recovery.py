"""Crashes, pauses and damaged files of workers."""

import pytest
from cluster_jobs import choose_repeat, compute_reference, distribute_job, make_chain_job, make_gradient_job
from job_scenarios import assert_job_recovers, kill_all_workers, start_saved_job
from local_cluster import FILE_DAMAGES, corrupt_file, wait_until


def test_job_continues_on_survivors_and_deletes_old_checkpoints(start_cluster):
    cluster = start_cluster(3)
    job, job_id = start_saved_job(cluster, 3)
    cluster.kill_processes("worker-0")
    assert_job_recovers(cluster, job, job_id)
    cluster.start_processes()
    wait_until(
        lambda: not any(cluster.list_files(name, "*.terms") for name in cluster.list_names("worker")), "deletion"
    )


def test_paused_worker_is_evicted_and_fenced(start_cluster):
    cluster = start_cluster(3)
    job, job_id = start_saved_job(cluster, 3)
    with cluster.pause_processes("worker-1"):
        status = cluster.wait_for_status(job_id, lambda status: status["recovery_count"] > 0)
        cluster.wait_for_save(job_id, after_layer=status["saved_layer"])
    assert_job_recovers(cluster, job, job_id)
    wait_until(lambda: cluster.get_workers()["worker-1"]["state"] == "up", "worker-1 registers again")


def test_job_pauses_without_both_copies_and_resumes_by_itself(start_cluster):
    cluster = start_cluster(4)
    job, job_id = start_saved_job(cluster, 4)
    cluster.kill_processes("worker-0", "worker-1", "worker-2")
    status = cluster.wait_for_state(job_id, "paused")
    assert f"saved layer {status['saved_layer']}" in status["message"]
    assert "worker-0 is down" in status["message"]
    assert "worker-2 is down" in status["message"]
    assert "points" not in cluster.run_json_command("result", job_id, exit_code=1)
    cluster.start_processes()
    assert_job_recovers(cluster, job, job_id)


@pytest.mark.parametrize("damage", [*FILE_DAMAGES, "stale", "empty_disk", "old_disk"])
def test_damaged_copies_are_replaced(start_cluster, damage):
    cluster = start_cluster(2)
    job, job_id = start_saved_job(cluster, 2)
    with cluster.pause_processes("worker-0"):
        cluster.back_up_disk("worker-0")
    cluster.wait_for_save(job_id, after_layer=cluster.get_status(job_id)["layer"] + 30)
    saved_layer = kill_all_workers(cluster, job_id)["saved_layer"]
    if damage == "empty_disk":
        cluster.erase_disk("worker-0")
    elif damage == "old_disk":
        cluster.restore_disk("worker-0")
    else:
        for path in cluster.list_files("worker-0"):
            if damage == "stale":  # A valid file of an earlier layer, under the current name.
                path.write_bytes(min(cluster.directory.glob(f"backups/worker-0/files/*{path.suffix}")).read_bytes())
            else:
                corrupt_file(path, damage)
    cluster.start_processes()
    assert cluster.get_status(job_id)["saved_layer"] >= saved_layer
    assert_job_recovers(cluster, job, job_id)
    assert cluster.read_events("restore_started", "worker")


def test_kept_operator_survives_successive_disk_losses(start_cluster):
    cluster = start_cluster(3)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=5, checkpoint={"keep_operator": True}), 3))
    cluster.wait_for_result(job_id)
    (manifest,) = cluster.read_manifests()
    for name in cluster.list_names("worker"):
        cluster.kill_processes(name)
        cluster.erase_disk(name)
        cluster.start_processes()
        wait_until(lambda: all(cluster.count_copies(file["name"]) >= 2 for file in manifest["files"]), "two copies")
    cluster.run_command("extend", job_id, "--repeat", 20)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(make_chain_job())["points"]


def test_job_with_only_corrupt_copies_pauses_until_restarted(start_cluster):
    cluster = start_cluster(2)
    job, job_id = start_saved_job(cluster, 2)
    kill_all_workers(cluster, job_id)
    for name in cluster.list_names("worker"):
        for path in cluster.list_files(name, "*.terms"):
            corrupt_file(path, "flipped_bit")
    cluster.start_processes()
    cluster.wait_for_status(job_id, lambda status: status["state"] == "paused" and "--from-start" in status["message"])
    cluster.run_command("resume", job_id, "--from-start")
    assert_job_recovers(cluster, job, job_id)


def test_restart_timeout_recomputes_lost_checkpoint(start_cluster):
    cluster = start_cluster(2)
    job, job_id = start_saved_job(cluster, 2, checkpoint={"restart_timeout_seconds": 1})
    kill_all_workers(cluster, job_id)
    for name in cluster.list_names("worker"):
        cluster.erase_disk(name)
    cluster.start_processes()
    assert_job_recovers(cluster, job, job_id)


def test_full_disk_delays_saves_and_harms_nothing_saved(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=100_000), 1))
    (computing_worker,) = cluster.wait_for_save(job_id)["workers"]
    for full_worker in cluster.list_names("worker"):
        with cluster.fill_disks(full_worker):
            status = cluster.wait_for_status(job_id, lambda status, name=full_worker: name in status["message"])
            later = cluster.wait_for_status(job_id, lambda later, layer=status["layer"]: later["layer"] > layer + 90)
            assert (later["saved_layer"], later["workers"]) == (status["saved_layer"], [computing_worker])
            (manifest,) = cluster.read_manifests()
            assert {cluster.count_copies(file["name"]) for file in manifest["files"]} == {2}
        cluster.wait_for_save(job_id, after_layer=later["layer"])


def test_single_worker_reports_no_saved_layer(start_cluster):
    cluster = start_cluster(1)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=100_000), 1))
    wait_until(lambda: len(cluster.read_events("checkpoint_written", "worker")) > 2, "three checkpoints are written")
    assert cluster.get_status(job_id)["saved_layer"] is None


def test_gradient_sweep_survives_crash_in_backward_pass(start_cluster):
    cluster = start_cluster(3)
    job = distribute_job(make_gradient_job(repeat=choose_repeat(seconds=0.2)), 3)
    forward_layer_count = 3 * job["circuit"]["repeat"]
    job_id = cluster.submit_job(job)
    cluster.wait_for_save(job_id, after_layer=forward_layer_count)
    cluster.kill_processes("worker-1")
    assert_job_recovers(cluster, job, job_id)


def test_drain_and_join_move_running_job(start_cluster):
    cluster = start_cluster(2)
    job, job_id = start_saved_job(cluster, 2, checkpoint={"keep_operator": True})
    cluster.run_command("drain", "worker-0")
    cluster.start_processes("--workers", 3)
    cluster.run_command("drain", "worker-0", "--wait")
    cluster.kill_processes("worker-0")
    cluster.erase_disk("worker-0")
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["recovery_count"] == 0
    wait_until(lambda: cluster.get_workers()["worker-0"]["state"] == "down", "worker-0 is down")
    cluster.run_command("forget", "worker-0")
    assert list(cluster.get_workers()) == ["worker-1", "worker-2"]
