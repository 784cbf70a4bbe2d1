# Bug 381: fixed
"""A restarted worker is `drained` while a full late mount hides the last copy of a confirmed result.

The other holder has lost its disk. The drain must wait until a start before the mount has made the worker copy the
file. With --control the worker does not restart before the drain.
"""

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until


def restart_worker(shell_command="true"):
    incarnation = cluster.get_worker_status(name)["incarnation"]
    cluster.kill_process(name)
    run_shell(shell_command)
    cluster.restart_process(name)
    assert wait_until(lambda: cluster.get_worker_status(name)["incarnation"] != incarnation, 120)


def is_drained():
    return cluster.get_worker_status(name)["state"] == "drained"


enter_mount_namespace()
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(build_long_result_job(1))
    expected_points = cluster.get_result(job_id)["points"]
    ((name, other_name),) = cluster.list_holders(f"*{job_id}-result*").values()
    (spare_name,) = set(cluster.list_names("worker")) - {name, other_name}
    cluster.kill_process(spare_name)  # It must not get a copy yet.
    disk, data_directory = cluster.directory / "disk", cluster.get_file_directory(name).parent
    run_shell(f"mkdir {disk} && mount -t tmpfs -o size=32M none {disk}")
    run_shell(f"fallocate -l 32M {disk}/filler && mount --bind {disk} {data_directory}")
    cluster.replace_disk(other_name)
    cluster.restart_process(spare_name)
    assert wait_until(lambda: cluster.list_log_events(name, "hidden_file_not_copied"), 120)
    if not IS_CONTROL:
        restart_worker()
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
    assert not wait_until(is_drained, 20), "the worker is drained, although it has the last copy"

    restart_worker(f"umount {data_directory} && rm {disk}/filler")
    run_shell(f"mount --bind {disk} {data_directory}")
    assert wait_until(is_drained, 180), "the worker is not drained although its disk has space"
    assert wait_until(lambda: not (disk / "files/_hidden-files").exists(), 120), "the marker stays"
    cluster.kill_process(name)
    assert cluster.call_api("GET", f"/v1/jobs/{job_id}/result", retry_seconds=60).get("points") == expected_points
