# Bug 1140: fixed, slow
"""A job that fits its workers is refused for the index ceiling because one of them is slow.

The members move terms off the slow worker until the others exceed the ceiling, and the leader takes that for a failure
with all resources. `--control` omits the slowdown.
"""

import os
import signal
import threading
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster, wait_for_status
from scale_helpers import follow_job, list_worker_events

WORKER_COUNT = 4
TERM_COUNT = 4**9 - 1  # The operator saturates at layer 12, and never grows again.
INDEX_CEILING = 75000  # 1.14 times the mean.


def throttle_process(pid, stopping):
    while not stopping.wait(0.002):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.01)
        os.kill(pid, signal.SIGCONT)


job = build_chain_job(9, 400, 1e-12, resources={"workers": WORKER_COUNT})
with start_cluster(WORKER_COUNT, 200, f"--worker-option=--index-ceiling={INDEX_CEILING}") as cluster:
    job_id = cluster.submit_job(job)
    wait_for_status(cluster, job_id, lambda status: status["term_count"] == TERM_COUNT and status["layer"] >= 30)
    stopping = threading.Event()
    throttler = threading.Thread(target=throttle_process, args=(cluster.pids["worker-1"], stopping))
    if not IS_CONTROL:
        throttler.start()
    try:
        status = follow_job(cluster, job_id, 170)
    finally:
        stopping.set()
        if throttler.is_alive():
            throttler.join()
    for event in list_worker_events(cluster, "shares_changed"):
        print(f"shares at layer {event['layer']}: {[round(share, 2) for share in event['shares']]}")
assert status["state"] in ("succeeded", "refused"), f"precondition: the job ends: {status}"
exit_with_verdict(status["state"] == "refused", f"{status['state']} {status.get('error') or ''}")
