# Bug 368: fixed, slow
"""Under `fifo` with full disks, each job that exceeds `partition_capacity` delays a later job by 10 s.

None of 40 such jobs can save its refused operator. A later job that needs no disk must succeed meanwhile, as in
paused_batch_blocks_queue.py. With `--control` the 40 jobs have `keep_operator` instead of a capacity.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, enter_mount_namespace, run_shell, wait_until

TIMEOUT_SECONDS = 120
WORKER_COUNT = 16 if "--many-workers" in sys.argv else 2

enter_mount_namespace()
with Cluster("--coordinator-option=--policy=fifo", worker_count=WORKER_COUNT) as cluster:
    for name in cluster.list_names("worker"):
        cluster.kill_process(name)
        directory = cluster.get_file_directory(name).parent
        run_shell(f"mount -t tmpfs -o size=16m none {directory}; fallocate -l 16200KiB {directory}/filler")
        cluster.restart_process(name)
        assert wait_until(lambda: cluster.get_worker_status(name)["disk_free_bytes"] == 0, 30)  # noqa: B023
    job = build_chain_job(6, 4, 1e-6, resources={"partitions": 4})
    if IS_CONTROL:
        job["checkpoint"] = {"keep_operator": True}
    else:
        job["resources"]["partition_capacity"] = 300
    job["circuit"]["layers"].append([{"pauli": "X2", "parameter": "angle"}])
    job_ids = [cluster.submit_job(job | {"parameters": [{"angle": 0.1 + 0.01 * index}]}) for index in range(40)]
    start_time = time.monotonic()
    status = cluster.wait_for_job(cluster.submit_job(build_chain_job(4, 1, 1e-3)), TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    started_count = sum(cluster.get_status(job_id)["started_at"] is not None for job_id in job_ids)
exit_with_verdict(
    status["state"] != "succeeded",
    f"after {seconds:.0f} s the later job is {status['state']}; {started_count} of 40 started",
)
