# Bug 234: fixed
"""A result that is confirmed while the workers' file system is unmounted is lost when it is mounted again.

The data directories of the workers are detached twice: while the workers run, and while they restart. A worker that
writes below the mount point reports copies that the next mount hides. A job may wait for the mount, but its confirmed
result must be readable afterwards. With --control the mount stays. Needs root.
"""

import shutil
import sys

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

OUTAGE_SECONDS = 12
RECOVERY_TIMEOUT_SECONDS = 45


def restart_workers(cluster):
    for name in cluster.list_names("worker"):
        cluster.kill_process(name)
        cluster.restart_process(name)


def is_result_kept(cluster, mounts, restarts_during_outage):
    for mount_point in mounts:
        run_shell(f"umount --lazy {mount_point}")
    if restarts_during_outage:
        restart_workers(cluster)
    job_id = cluster.submit_job(build_long_result_job(1 + restarts_during_outage))
    state = cluster.wait_for_job(job_id, OUTAGE_SECONDS)["state"]
    print("during the outage the job is", state)
    for mount_point, source in mounts.items():
        run_shell(f"mount --bind {source} {mount_point}")
    if state == "succeeded":
        is_mounted_copy = wait_until(lambda: cluster.list_holders(f"*-{job_id}-result-*"), RECOVERY_TIMEOUT_SECONDS, 1)
        print("a copy is on the mounted file system:", bool(is_mounted_copy))
    restart_workers(cluster)

    def read_result():
        return cluster.call_api("GET", f"/v1/jobs/{job_id}/result", retry_seconds=0)

    is_readable = wait_until(lambda: "points" in read_result(), RECOVERY_TIMEOUT_SECONDS, 1)
    print("result after the mount and a restart:", "readable" if is_readable else read_result().get("error"))
    return bool(is_readable)


enter_mount_namespace()
with Cluster(worker_count=3) as cluster:
    workers = cluster.list_names("worker")
    mounts = {}
    for name in workers:
        cluster.kill_process(name)
        mount_point, source = cluster.get_file_directory(name).parent, cluster.directory / f"{name}-disk"
        shutil.move(mount_point, source)
        mount_point.mkdir()
        mounts[mount_point] = source
        run_shell(f"mount --bind {source} {mount_point}")
        cluster.restart_process(name)
    assert cluster.wait_for_job(cluster.submit_job(build_long_result_job(0)))["state"] == "succeeded"
    outcomes = [is_result_kept(cluster, {} if IS_CONTROL else mounts, restarts) for restarts in (False, True)]

sys.exit(0 if all(outcomes) else 1)
