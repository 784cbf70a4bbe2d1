# Bug 367: fixed
"""A worker is `drained` while the last copy of a confirmed result is among its files that a full late mount hides.

The other holder has lost its disk. With --control the mount has space, and the result survives the worker's removal.
"""

import sys

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

enter_mount_namespace()
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(build_long_result_job(1))
    expected_points = cluster.get_result(job_id)["points"]
    ((name, other_name),) = cluster.list_holders(f"*{job_id}-result*").values()
    disk, data_directory = cluster.directory / "disk", cluster.get_file_directory(name).parent
    run_shell(f"mkdir {disk} && mount -t tmpfs -o size=32M none {disk}")
    run_shell(f"fallocate -l {1 if IS_CONTROL else 32}M {disk}/filler && mount --bind {disk} {data_directory}")
    cluster.replace_disk(other_name)
    wait_until(lambda: cluster.list_log_events(name, "copy_discarded"), 15)
    cluster.call_api("POST", f"/v1/workers/{name}/drain")

    def is_drained():
        return cluster.get_worker_status(name)["state"] == "drained"

    if not wait_until(is_drained, 20):
        (disk / "filler").unlink()
        assert wait_until(is_drained, 180), "the worker is not drained although its disk has space"
    print(cluster.get_worker_status(name), cluster.get_cluster_status()["under_replicated_job_count"])
    cluster.kill_process(name)
    result = cluster.call_api("GET", f"/v1/jobs/{job_id}/result", retry_seconds=60)
    print("result:", "readable" if "points" in result else result)
sys.exit(0 if result.get("points") == expected_points else 1)
