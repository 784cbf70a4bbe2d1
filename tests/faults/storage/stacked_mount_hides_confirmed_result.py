# Bug 281: fixed
"""A confirmed result is lost if the workers' mount is on a directory that is itself a mount point.

Each data directory is a bind mount of itself, as a container's volume is. A job runs before the disk is mounted on top
of that, and another while the disk is detached. With --control there is no lower mount.
"""

import sys

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

OUTAGE_SECONDS = 30
TIMEOUT_SECONDS = 100


def mount_disks(mounts):
    for mount_point, source in mounts.items():
        run_shell(f"mount --bind {source} {mount_point}")


def restart_worker(cluster, name):
    incarnation = cluster.get_worker_status(name)["incarnation"]
    cluster.kill_process(name)
    cluster.restart_process(name)
    assert wait_until(lambda: cluster.get_worker_status(name)["incarnation"] != incarnation, TIMEOUT_SECONDS)


def is_result_kept(cluster, is_mount_late):
    names = cluster.list_names("worker")
    mounts = {cluster.get_file_directory(name).parent: cluster.directory / f"{name}-disk" for name in names}
    for mount_point, source in mounts.items():
        source.mkdir()
        if not IS_CONTROL:
            run_shell(f"mount --bind {mount_point} {mount_point}")
    initial_mounts = {} if is_mount_late else mounts
    mount_disks(initial_mounts)
    for name in names:
        restart_worker(cluster, name)
    for mount_point in initial_mounts:
        run_shell(f"umount --lazy {mount_point}")
    job_id = cluster.submit_job(build_long_result_job(1))
    print("without the disks the job is", cluster.wait_for_job(job_id, OUTAGE_SECONDS)["state"])
    mount_disks(mounts)
    holders = wait_until(lambda: cluster.list_holders(f"*{job_id}-result*"), TIMEOUT_SECONDS, 1)
    print("copies on the mounted disks:", holders)
    for name in names:
        restart_worker(cluster, name)
    state = cluster.wait_for_job(job_id)["state"]
    result = cluster.call_api("GET", f"/v1/jobs/{job_id}/result", retry_seconds=TIMEOUT_SECONDS)
    print(f"the job is {state}; result:", "readable" if "points" in result else result)
    return state == "succeeded" and "points" in result


enter_mount_namespace()
outcomes = []
for is_mount_late in (True, False):
    with Cluster(worker_count=3) as cluster:
        outcomes.append(is_result_kept(cluster, is_mount_late))
sys.exit(0 if all(outcomes) else 1)
