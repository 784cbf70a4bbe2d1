# Bug 1130: fixed, slow
"""A sweep that fits either of two workers is refused for memory after one of them is lost and forgotten.

Until the first point is finished, the other worker keeps the results of all later points, although those are durable,
and no budget counts them. The first point then restarts on that worker.

--control moves the long point to the end of the sweep, and waits until it has its full size on the remaining worker.
"""

import sys

from storage_cluster import ACTIVE_STATES, IS_CONTROL, Cluster, wait_until
from sweep_helpers import build_sweep, read_peak_mib

SHORT_POINT_COUNT, MEMORY_MIB, FULL_TERM_COUNT, LAYER_MARGIN = 1800, 80, 10**6, 60


def has_ended_or_recovered(status, lost_name, lost_layer):
    is_computing = status["workers"] and lost_name not in status["workers"] and status["term_count"] > FULL_TERM_COUNT
    return status["state"] not in ACTIVE_STATES or (is_computing and status["layer"] > lost_layer + LAYER_MARGIN)


with Cluster(worker_count=2, memory=f"{MEMORY_MIB}MiB") as cluster:
    job_id = cluster.submit_job(build_sweep(SHORT_POINT_COUNT, SHORT_POINT_COUNT if IS_CONTROL else 0))
    assert wait_until(lambda: cluster.get_status(job_id)["finished_run_count"] >= SHORT_POINT_COUNT, 90, 0.5)
    assert wait_until(lambda: len(cluster.get_status(job_id)["workers"]) == 1, 20)
    print("peak MiB of the workers after the short points:", read_peak_mib(cluster, "worker"))
    status = cluster.get_status(job_id)
    (name,), layer = status["workers"], status["layer"]
    cluster.kill_process(name)
    assert wait_until(lambda: cluster.run_command("forget", name).returncode == 0, 20, 0.5)
    assert wait_until(
        lambda: has_ended_or_recovered(cluster.get_status(job_id), name, max(layer, LAYER_MARGIN)), 90, 0.5
    )
    status = cluster.get_status(job_id)
has_fault = status["state"] == "refused"
print(
    f"{'FAULT' if has_fault else 'OK'}: the job is {status['state']} with {status['term_count']} terms; error: "
    f"{status['error']}"
)
sys.exit(has_fault)
