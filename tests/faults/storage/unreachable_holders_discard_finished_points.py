# Bug 298: fixed, slow
"""A sweep recomputes all saved points if a new leader cannot reach their holders for 10 s.

The holders are registered, so the missing batches count as returned at once, fail once more, and are never tried again.
The workers' data ports are blocked for 25 s while the leader is killed. `--control` blocks no port.
"""

import sys
import time

from outage_helpers import block_data_ports, enter_network_namespace, finish_drained_job
from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, run_shell, wait_until

OUTAGE_SECONDS = 25
MIN_SAVED_POINT_COUNT = 8

enter_network_namespace()
job = build_long_result_job(0, repeat=50000)
job["circuit"]["gates"][0] = {"pauli": "X0", "parameter": "angle"}
job["parameters"] = [{"angle": 0.3 + 0.01 * index} for index in range(40)]
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: len(cluster.list_holders(f"*{job_id}-outcomes*")) >= 9, 200), "precondition: 9 batches"
    print("finished before the fault:", cluster.get_status(job_id)["finished_run_count"])
    for name in cluster.list_names("worker"):  # So that no point is recomputed.
        assert cluster.run_command("drain", name).returncode == 0
    cluster.kill_process(cluster.find_leader())
    if not IS_CONTROL:
        block_data_ports(cluster, cluster.list_names("worker"), "reject with tcp reset")
        time.sleep(OUTAGE_SECONDS)
        run_shell("nft delete table inet fault")
    has_points = wait_until(
        lambda: cluster.get_status(job_id).get("finished_run_count", 0) >= MIN_SAVED_POINT_COUNT, 90
    )
    print("afterwards:", cluster.get_status(job_id).get("finished_run_count"), "points are finished")
    started_runs = finish_drained_job(cluster, job_id)
    print("points that were computed after the outage:", sorted(started_runs))
sys.exit(0 if has_points and len(started_runs) <= len(job["parameters"]) - MIN_SAVED_POINT_COUNT else 1)
