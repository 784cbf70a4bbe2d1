# Bug 235: fixed
"""A worker that starts while its data directory is unmounted never counts the files that the next mount shows.

As in remounted_disk_files_stay_missing.py, the workers' data directories are detached for 8 s and return intact. Here
the workers restart during that time, as a supervisor restarts them after an exit. If a worker adds only names that
it has seen vanish, `result` gets status 503 until the next restart.
With --control the workers do not restart. Needs root.
"""

import shutil
import sys
import time

from storage_cluster import (
    IS_CONTROL,
    Cluster,
    build_long_result_job,
    enter_mount_namespace,
    is_process_alive,
    run_shell,
    wait_until,
)

OUTAGE_SECONDS = 8
RECOVERY_TIMEOUT_SECONDS = 30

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

    finished_id = cluster.submit_job(build_long_result_job(0))
    expected_points = cluster.get_result(finished_id)["points"]
    assert wait_until(lambda: cluster.get_cluster_status()["under_replicated_job_count"] == 0, 30)
    holders = cluster.list_holders(f"*{finished_id}*result*")
    assert holders, "the result is no worker file"

    for mount_point in mounts:
        run_shell(f"umount --lazy {mount_point}")
    for name in [] if IS_CONTROL else workers:
        cluster.kill_process(name)
        cluster.restart_process(name)
    time.sleep(OUTAGE_SECONDS)
    for mount_point, source in mounts.items():
        run_shell(f"mount --bind {source} {mount_point}")
    for name in workers:  # A worker may exit if its disk is absent.
        if not is_process_alive(cluster.processes[name]["pid"]):
            cluster.restart_process(name)

    def read_result():
        return cluster.call_api("GET", f"/v1/jobs/{finished_id}/result", retry_seconds=0)

    is_readable = wait_until(lambda: read_result().get("points") == expected_points, RECOVERY_TIMEOUT_SECONDS, 1)
    print("on the disks:", cluster.list_holders(f"*{finished_id}*result*"))
    print("workers:", [(w["name"], w["state"], w["file_count"]) for w in cluster.get_cluster_status()["workers"]])
    print("result:", "equal" if is_readable else read_result().get("error"))
    if not is_readable:
        for name in workers:
            cluster.kill_process(name)
            cluster.restart_process(name)
        is_intact = wait_until(lambda: read_result().get("points") == expected_points, 20, 1)
        print("readable after a restart of the workers:", bool(is_intact))

sys.exit(0 if is_readable else 1)
