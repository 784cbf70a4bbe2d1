# Bug 361: fixed
"""A file that an operator copies into a worker's directory counts as a verified copy although it is not synced.

A result is moved away from both workers, and copied back while they run or while they are stopped. Once the cluster
reports no missing copy, their disk loses power. With --control the operator syncs the copies.
"""

import fcntl
import os
import struct
import sys

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

TIMEOUT_SECONDS = 90
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def restart_workers(cluster, change_disk):
    incarnations = {name: cluster.get_worker_status(name)["incarnation"] for name in cluster.list_names("worker")}
    for name in incarnations:
        cluster.kill_process(name)
    change_disk()
    for name in incarnations:
        cluster.restart_process(name)
    assert wait_until(
        lambda: all(cluster.get_worker_status(name)["incarnation"] != value for name, value in incarnations.items()),
        TIMEOUT_SECONDS,
    )


def wait_for_under_replicated_count(cluster, count):
    assert wait_until(lambda: cluster.get_cluster_status()["under_replicated_job_count"] == count, TIMEOUT_SECONDS)


def count_durable_copies(cluster, is_running):
    disk = cluster.directory / "disk"
    run_shell(f"mkdir {disk} && truncate -s 64M {disk}.img && mkfs.ext4 -q {disk}.img && mount {disk}.img {disk}")
    directories = {name: cluster.get_file_directory(name) for name in cluster.list_names("worker")}

    def mount_directories():
        for name, directory in directories.items():
            run_shell(f"mkdir {disk}/{name} && mount --bind {disk}/{name} {directory}")

    restart_workers(cluster, mount_directories)
    job_id = cluster.submit_job(build_long_result_job(1))
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    files = {path: path.read_bytes() for path in disk.glob(f"*/*{job_id}-result*")}
    assert len(files) == 2, list(files)
    restart_workers(cluster, lambda: run_shell(f"rm {disk}/*/*{job_id}-result*"))
    wait_for_under_replicated_count(cluster, 1)

    def restore_files():
        for path, contents in files.items():
            path.write_bytes(contents)
        if IS_CONTROL:
            run_shell(f"sync --file-system {disk}")

    restore_files() if is_running else restart_workers(cluster, restore_files)
    wait_for_under_replicated_count(cluster, 0)
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    for name, directory in directories.items():
        cluster.kill_process(name)
        run_shell(f"umount {directory}")
    run_shell(f"umount {disk} && mount {disk}.img {disk}")
    return sum(path.exists() and path.read_bytes() == contents for path, contents in files.items())


enter_mount_namespace()
copy_counts = []
for is_running in (True, False):
    with Cluster(worker_count=2) as cluster:
        copy_counts.append(count_durable_copies(cluster, is_running))
print("intact copies after the power loss, for running and stopped workers:", copy_counts)
sys.exit(0 if copy_counts == [2, 2] else 1)
