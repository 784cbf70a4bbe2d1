# Bug 298: fixed
"""If the workers return over 10 s after the coordinators, a sweep discards its saved points and starts again.

All processes are killed, as by a power loss, when 9 of 30 points are finished. etcd and the coordinators start at once,
and the workers 20 s later, with intact disks. `--control` starts the workers first.
"""

import sys
import time

from outage_helpers import finish_drained_job
from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

WORKER_DELAY_SECONDS = 20
MIN_SAVED_POINT_COUNT = 7

job = build_long_result_job(0, repeat=50000)
job["circuit"]["gates"][0] = {"pauli": "X0", "parameter": "angle"}
job["parameters"] = [{"angle": 0.3 + 0.01 * index} for index in range(30)]
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: len(cluster.list_holders(f"*{job_id}-outcomes*")) >= 9, 200), "precondition: 9 batches"
    status = cluster.get_status(job_id)
    print("before the power loss:", status["state"], status["finished_run_count"], "points are finished")
    for name in cluster.processes:
        cluster.kill_process(name)
    assert status["state"] == "running", "precondition: the job is running"
    for role in ["worker"] * IS_CONTROL + ["etcd", "coordinator"]:
        for name in cluster.list_names(role):
            cluster.restart_process(name)
    assert wait_until(lambda: "state" in cluster.get_status(job_id), 120)
    for name in cluster.list_names("worker"):  # So that no point is recomputed.
        assert cluster.run_command("drain", name).returncode == 0
    if not IS_CONTROL:
        time.sleep(WORKER_DELAY_SECONDS)
        for name in cluster.list_names("worker"):
            cluster.restart_process(name)
    has_points = wait_until(
        lambda: cluster.get_status(job_id).get("finished_run_count", 0) >= MIN_SAVED_POINT_COUNT, 90
    )
    print("afterwards:", cluster.get_status(job_id).get("finished_run_count"), "points are finished")
    started_runs = finish_drained_job(cluster, job_id)
    print("points that were computed after the outage:", sorted(started_runs))
sys.exit(0 if has_points and len(started_runs) <= len(job["parameters"]) - MIN_SAVED_POINT_COUNT else 1)
