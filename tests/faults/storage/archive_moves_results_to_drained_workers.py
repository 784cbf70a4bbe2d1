# Bug 26: fixed
"""Delivered results are moved from etcd onto two workers that are `drained`, and are lost when those are removed.

worker-2 and worker-3 are drained, which the manual calls safe to remove. While worker-0 and worker-1 reboot, new
submissions push etcd above `--archive-threshold`, as each one does in a cluster of some age. The leader falls back to
the drained workers for both copies of the oldest results, and deletes them from etcd. The operator then stops and
forgets the drained workers. No disk of a worker in service is ever lost.

--control keeps worker-0 and worker-1 up.
"""

import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

REMAINING_WORKERS, RETIRED_WORKERS = ["worker-0", "worker-1"], ["worker-2", "worker-3"]

with Cluster("--coordinator-option=--archive-threshold=8KiB", worker_count=4) as cluster:
    job_ids = [cluster.submit_job(build_long_result_job(seed, repeat=5)) for seed in range(4)]
    delivered_results = {job_id: cluster.get_result(job_id) for job_id in job_ids}
    for name in RETIRED_WORKERS:
        assert cluster.run_command("drain", name, "--wait").returncode == 0
    rebooted_workers = [] if IS_CONTROL else REMAINING_WORKERS
    for name in rebooted_workers:
        cluster.kill_process(name)
    assert wait_until(lambda: all(cluster.get_worker_status(name)["state"] == "down" for name in rebooted_workers), 20)
    for seed in range(40):
        cluster.submit_job(build_long_result_job(seed, repeat=6))
    time.sleep(4)
    print("holders of the oldest result:", list(cluster.list_holders(f"*-{job_ids[0]}-result-*").values()))
    for name in RETIRED_WORKERS:
        cluster.kill_process(name)
    for name in RETIRED_WORKERS:
        assert wait_until(lambda name=name: cluster.run_command("forget", name).returncode == 0, 20, 0.5)
    for name in rebooted_workers:
        cluster.restart_process(name)
    assert wait_until(lambda: all(cluster.get_worker_status(name)["state"] == "up" for name in REMAINING_WORKERS), 20)
    results = {job_id: cluster.call_api("GET", f"/v1/jobs/{job_id}/result") for job_id in job_ids}
lost_job_ids = [job_id for job_id in job_ids if results[job_id] != delivered_results[job_id]]
print(
    f"FAULT: {len(lost_job_ids)} of {len(job_ids)} delivered results are lost: {results[lost_job_ids[0]]}"
    if lost_job_ids
    else "OK: all results are intact"
)
sys.exit(bool(lost_job_ids))
