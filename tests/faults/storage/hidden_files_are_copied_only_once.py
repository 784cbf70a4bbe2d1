# Bug 360: fixed
"""A confirmed result stays hidden below a late mount that has no space for it at first.

The workers start before their shared disk is mounted. That disk is full until the workers have locked their directories
on it. With --control it is never full.
"""

import sys

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

TIMEOUT_SECONDS = 90

enter_mount_namespace()
with Cluster(worker_count=2) as cluster:
    job_id = cluster.submit_job(build_long_result_job(1))
    expected_points = cluster.get_result(job_id)["points"]
    names = cluster.list_names("worker")
    disk = cluster.directory / "disk"
    run_shell(f"mkdir {disk} && mount -t tmpfs -o size=32M none {disk}")
    if not IS_CONTROL:
        run_shell(f"fallocate -l 32M {disk}/filler")
    for name in names:
        run_shell(f"mkdir {disk}/{name} && mount --bind {disk}/{name} {cluster.get_file_directory(name).parent}")
    if not IS_CONTROL:
        assert wait_until(
            lambda: all(cluster.list_log_events(name, "copy_discarded") for name in names), TIMEOUT_SECONDS
        ), "the hidden files still count as copies"
        (disk / "filler").unlink()
    has_copies = wait_until(lambda: len(list(disk.glob(f"*/files/*{job_id}-result*"))) == 2, TIMEOUT_SECONDS)
    result = cluster.call_api("GET", f"/v1/jobs/{job_id}/result", retry_seconds=TIMEOUT_SECONDS if has_copies else 0)
    print("result:", "readable" if "points" in result else result)
sys.exit(0 if has_copies and result.get("points") == expected_points else 1)
