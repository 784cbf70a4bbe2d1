# Bug 310: fixed
"""Jobs that full disks have paused reserve all memory, and keep a later job queued.

The workers' disks are full, so none of 40 jobs with `keep_operator` can save its final operator. A later job that
needs no disk must succeed meanwhile. `--fair` uses that policy instead of `fifo`. `--control` has one job.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, enter_mount_namespace, run_shell, wait_until

OBSERVATION_SECONDS = 120

enter_mount_namespace()
policy = "fair" if "--fair" in sys.argv else "fifo"
with Cluster(f"--coordinator-option=--policy={policy}", worker_count=2) as cluster:
    for name in cluster.list_names("worker"):
        cluster.kill_process(name)
        directory = cluster.get_file_directory(name).parent
        run_shell(f"mount -t tmpfs -o size=16m none {directory}; fallocate -l 16200KiB {directory}/filler")
        cluster.restart_process(name)
        assert wait_until(lambda: cluster.get_worker_status(name)["disk_free_bytes"] == 0, 30)  # noqa: B023
    job = build_chain_job(5, 3, 1e-3, checkpoint={"keep_operator": True})
    job["circuit"]["layers"].append([{"pauli": "X2", "parameter": "angle"}])
    first_id, *_ = [
        cluster.submit_job(job | {"parameters": [{"angle": 0.1 + 0.01 * index}]})
        for index in range(1 if IS_CONTROL else 40)
    ]
    assert wait_until(lambda: "disk accepts it" in cluster.get_status(first_id)["message"], 60), "precondition: a stall"
    time.sleep(10)
    job_id, start_time = cluster.submit_job(build_chain_job(4, 1, 1e-3)), time.monotonic()
    while (status := cluster.wait_for_job(job_id, 15))["state"] != "succeeded":
        seconds, first_status = time.monotonic() - start_time, cluster.get_status(first_id)
        attempt_counts = [worker["attempt_count"] for worker in cluster.get_cluster_status()["workers"]]
        print(f"{seconds:.0f} s: job 0 is {first_status['state']}; attempts: {attempt_counts}; {status['message']}")
        if seconds > OBSERVATION_SECONDS:
            break
exit_with_verdict(status["state"] != "succeeded", f"the later job is {status['state']}")
