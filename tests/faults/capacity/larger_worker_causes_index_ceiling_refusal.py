# Bug 1140: fixed, slow
"""A job that fits 16 equal workers is refused for the index ceiling once one of them has more threads.

Shares follow the thread counts and ignore the ceiling, so one worker holds over five times the terms of the others.
`--control` leaves all workers at one thread.
"""

import os
import signal

from capacity_helpers import (
    IS_CONTROL,
    build_quench_job,
    compute_reference,
    describe_result,
    exit_with_verdict,
    start_cluster,
    wait_for_result,
)
from cluster_helpers import wait_until
from scale_helpers import list_worker_events

WORKER_COUNT = 16
LARGE_THREAD_COUNT = 6


def get_worker(cluster, name):
    return next(worker for worker in cluster.call_api("GET", "/v1/cluster")["workers"] if worker["name"] == name)


job = build_quench_job(4e-5, 20)
reference, _ = compute_reference(job)
peak_term_count = reference["statistics"]["peak_stored_term_count"]
index_ceiling = peak_term_count // 6
print(f"peak of {peak_term_count} stored terms; {WORKER_COUNT} workers can index {WORKER_COUNT * index_ceiling}")
with start_cluster(WORKER_COUNT, 256, f"--worker-option=--index-ceiling={index_ceiling}") as cluster:
    if not IS_CONTROL:
        os.kill(cluster.pids["worker-7"], signal.SIGKILL)
        assert wait_until(lambda: get_worker(cluster, "worker-7")["state"] != "up", 20), "precondition: it is down"
        cluster.options = ("--threads", str(LARGE_THREAD_COUNT))
        cluster.start_processes()
        assert get_worker(cluster, "worker-7")["thread_count"] == LARGE_THREAD_COUNT, "precondition: it has returned"
    result = wait_for_result(cluster, cluster.submit_job(job), 150)
    for event in list_worker_events(cluster, "step_finished")[-1:]:
        print(f"terms of each worker at layer {event['layer']}: {event['term_counts']}")
assert result["state"] in ("succeeded", "refused"), f"precondition: the job ends: {result}"
exit_with_verdict(result["points"] != reference["points"], describe_result(result))
