# Bug 119: fixed
"""A worker that is paused for 2 s of every 2.5 s is never evicted, so its job runs at under a fifth of its speed for as
long as that lasts.

The job has four members and steps of about 50 ms, and a fifth worker is idle. Each pause is shorter than the worker
timeout of 3 s. `--short` pauses for 0.4 s of every 0.5 s, which is detected in some runs.

--control leaves out the pauses.
"""

import signal
import sys
import threading
import time

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster, wait_until

PERIOD_SECONDS = 0.5 if "--short" in sys.argv else 2.5
REACTION_SECONDS = 40


def measure_layer_rate(cluster, job_id, duration_seconds):
    first_layer = cluster.get_status(job_id)["layer"]
    time.sleep(duration_seconds)
    return (cluster.get_status(job_id)["layer"] - first_layer) / duration_seconds


with Cluster(worker_count=5) as cluster:
    job_id = cluster.submit_job(
        build_ising_job(20000, cutoff=1e-7, size=(2, 5), resources={"workers": 4}, symmetry=False)
    )
    assert wait_until(lambda: cluster.get_status(job_id)["layer"] >= 120, 90)
    base_rate = measure_layer_rate(cluster, job_id, 5)
    victim, stop_event = cluster.get_status(job_id)["workers"][2], threading.Event()
    first_change_count = len(cluster.list_log_events("worker", "shares_changed"))

    def pause_periodically():
        while not IS_CONTROL and not stop_event.is_set():
            cluster.send_signal(victim, signal.SIGSTOP)
            time.sleep(0.8 * PERIOD_SECONDS)
            cluster.send_signal(victim, signal.SIGCONT)
            time.sleep(0.2 * PERIOD_SECONDS)

    thread = threading.Thread(target=pause_periodically)
    thread.start()
    wait_until(lambda: victim not in cluster.get_status(job_id)["workers"], REACTION_SECONDS - 10, 0.5)
    rate = measure_layer_rate(cluster, job_id, 10)
    status = cluster.get_status(job_id)
    change_count = len(cluster.list_log_events("worker", "shares_changed")) - first_change_count
    stop_event.set()
    thread.join()
has_fault = victim in status["workers"] and rate < 0.4 * base_rate
print(
    f"{'FAULT' if has_fault else 'OK'}: {base_rate:.1f} layers/s before the pauses and {rate:.1f} after 30 s of "
    f"them; {change_count} share changes; "
    f"{victim} is {'still' if victim in status['workers'] else 'no longer'} a member; state {status['state']}, "
    f"message {status['message']!r}"
)
sys.exit(has_fault)
