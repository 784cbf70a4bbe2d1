# Bug 1144: fixed, slow
"""While no second machine takes copies, a sweep with `keep_operator` goes on starting points, and the leader holds all
their results. The limit of 32 MiB of unsaved results does not count them.

One of two workers is killed. --control submits the sweep without `keep_operator`.
"""

import sys

from storage_cluster import IS_CONTROL, wait_until
from sweep_helpers import TwoThreadCluster, build_sweep, read_peak_mib

POINT_COUNT, RESULT_BYTES, UNSAVED_LIMIT_MIB = 2000, 480 * 64, 32


def count_unsaved_points(cluster, job_id):
    started_count = len(cluster.list_log_events("coordinator", "attempt_started"))
    return started_count, started_count - cluster.get_status(job_id)["finished_run_count"]


with TwoThreadCluster(worker_count=2, memory="400MiB") as cluster:
    cluster.kill_process("worker-1")
    assert wait_until(lambda: cluster.get_worker_status("worker-1")["state"] == "down", 20)
    job_id = cluster.submit_job({**build_sweep(POINT_COUNT, None), "checkpoint": {"keep_operator": not IS_CONTROL}})
    wait_until(lambda: count_unsaved_points(cluster, job_id)[0] >= POINT_COUNT, 110, 1)
    started_count, unsaved_count = count_unsaved_points(cluster, job_id)
    status = cluster.get_status(job_id)
    leader_peak_mib = max(read_peak_mib(cluster, "coordinator").values())
    worker_peak_mib = max(read_peak_mib(cluster, "worker").values())
unsaved_mib = unsaved_count * RESULT_BYTES / 2**20
has_fault = unsaved_mib > 1.5 * UNSAVED_LIMIT_MIB
print(
    f"{'FAULT' if has_fault else 'OK'}: {started_count} points started, {unsaved_count} unsaved with "
    f"{unsaved_mib:.0f} MiB; "
    f"leader peak {leader_peak_mib} MiB, worker peak {worker_peak_mib} MiB; {status['state']}: {status['message']}"
)
sys.exit(has_fault)
