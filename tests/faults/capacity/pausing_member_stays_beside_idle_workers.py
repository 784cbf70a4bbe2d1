# Bug 1145: fixed, slow
"""A member that pauses for 85% of the time is never evicted from a run with `resources.workers` 3.

13 workers are idle. Eviction only asks for one member less, and never replaces the straggler.
`--control` sets `resources.workers` to 4, the least count at which a member may leave.
"""

import os
import signal
import threading
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster, wait_for_status
from scale_helpers import follow_job, list_worker_events

EVICTION_TIMEOUT_SECONDS = 70


def repeat_pauses(pid, stopping):
    while not stopping.wait(0.2):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(1.1)
        os.kill(pid, signal.SIGCONT)


job = build_chain_job(9, 1500, 1e-12, resources={"workers": 4 if IS_CONTROL else 3})
with start_cluster(16, 200) as cluster:
    job_id = cluster.submit_job(job)
    first_status = wait_for_status(cluster, job_id, lambda status: status["layer"] >= 30)
    start_time = time.monotonic()
    status = wait_for_status(cluster, job_id, lambda status: status["layer"] >= 180)
    print(f"{(status['layer'] - first_status['layer']) / (time.monotonic() - start_time):.1f} layers/s without pauses")
    straggler, first_layer, start_time = status["workers"][1], status["layer"], time.monotonic()
    stopping = threading.Event()
    pauser = threading.Thread(target=repeat_pauses, args=(cluster.pids[straggler], stopping))
    pauser.start()
    try:
        status = follow_job(
            cluster, job_id, EVICTION_TIMEOUT_SECONDS, lambda status: straggler not in status["workers"]
        )
    finally:
        stopping.set()
        pauser.join()
    seconds = time.monotonic() - start_time
    print(f"{(status['layer'] - first_layer) / seconds:.1f} layers/s with pauses of {straggler}")
    for event in list_worker_events(cluster, "shares_changed"):
        print(f"shares at layer {event['layer']}: {[round(share, 2) for share in event['shares']]}")
exit_with_verdict(straggler in status["workers"], f"after {seconds:.0f} s the members are {status['workers']}")
