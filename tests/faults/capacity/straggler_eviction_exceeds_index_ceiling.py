# Bug 1132: fixed, slow
"""A job that needs all workers for the index ceiling never ends while one of them pauses repeatedly.

The leader evicts the straggler, the others exceed the ceiling, and the run restarts from its saved layer with the
straggler. This repeats without a bound, in the state `running`. `--control` omits the pauses.
"""

import os
import signal
import threading
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster, wait_for_status
from scale_helpers import follow_job

WORKER_COUNT = 4
TERM_COUNT = 4**9 - 1
INDEX_CEILING = 83000  # 1.27 times the mean of four workers, and 0.95 times that of three.
MAX_RESTART_COUNT = 5


def repeat_pauses(pid, stopping):
    while not stopping.wait(0.5):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.6)
        os.kill(pid, signal.SIGCONT)


job = build_chain_job(9, 500, 1e-12, resources={"workers": WORKER_COUNT}, checkpoint={"interval_seconds": 60})
with start_cluster(WORKER_COUNT, 200, f"--worker-option=--index-ceiling={INDEX_CEILING}") as cluster:
    job_id = cluster.submit_job(job)
    wait_for_status(cluster, job_id, lambda status: status["term_count"] == TERM_COUNT)
    stopping = threading.Event()
    pauser = threading.Thread(target=repeat_pauses, args=(cluster.pids["worker-1"], stopping))
    if not IS_CONTROL:
        pauser.start()
    try:
        status = follow_job(
            cluster, job_id, 170, lambda status: cluster.count_log_events("capacity_exceeded") >= MAX_RESTART_COUNT
        )
    finally:
        stopping.set()
        if pauser.is_alive():
            pauser.join()
    start_layers = [event["layer"] for event in cluster.list_log_events("attempt_started")]
    reasons = [event["reason"] for event in cluster.list_log_events("attempt_resized")]
exit_with_verdict(
    status["state"] != "succeeded",
    f"the job is {status['state']} with saved_layer {status['saved_layer']}; its attempts started at layers "
    f"{start_layers}, and were resized for {reasons}",
)
