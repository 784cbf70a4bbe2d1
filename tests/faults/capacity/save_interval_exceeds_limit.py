# Bug 121: fixed
"""After one slow save, a job goes for over 60 s without the next one, although its saves cost almost nothing.

The worker is stopped for STALL_SECONDS during its third save, below `--worker-timeout`. The schedule takes that as the
cost of every save, although it has measured two cheap ones. `--control` stops the worker for as long, but between two
saves.
"""

import json
import os
import signal
import sys
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster, wait_for_status
from cluster_helpers import wait_until

STALLED_SAVE_NUMBER = 1 if "--first-save" in sys.argv else 3
STALL_SECONDS = 10
MAX_UNSAVED_SECONDS = 60
TOLERANCE_SECONDS = 10
MAX_CHEAP_SAVE_SECONDS = 2.5  # Below 5% of MAX_UNSAVED_SECONDS.


def list_events(cluster, worker_name, event_name):
    lines = (cluster.directory / f"logs/{worker_name}.log").read_text().splitlines()
    return [json.loads(line) for line in lines if f'"{event_name}"' in line and line.endswith("}")]


def wait_for_saved_layer(cluster, job_id, min_layer):
    return wait_for_status(cluster, job_id, lambda status: (status["saved_layer"] or 0) >= min_layer)["saved_layer"]


def stall_save(cluster, job_id, worker_name, save_number):
    """Stop the worker during a save, and return that save's layer."""
    events = wait_until(
        lambda: list_events(cluster, worker_name, "checkpoint_write_started")[save_number - 1 :],
        80 * save_number,
        0.002,
    )
    assert events, f"precondition: save {save_number} did not start within {80 * save_number} s"
    stalled_layer = events[0]["layer"]
    if IS_CONTROL:
        wait_for_saved_layer(cluster, job_id, stalled_layer)
        time.sleep(2)
    os.kill(cluster.pids[worker_name], signal.SIGSTOP)
    time.sleep(STALL_SECONDS)
    layer_during_stall = cluster.get_status(job_id)["saved_layer"] or 0
    os.kill(cluster.pids[worker_name], signal.SIGCONT)
    assert IS_CONTROL or layer_during_stall < stalled_layer, (
        f"precondition: the save of layer {stalled_layer} was committed before the stall"
    )
    return stalled_layer


with start_cluster(2, 400, "--coordinator-option=--worker-timeout=30") as cluster:
    job_id = cluster.submit_job(build_chain_job(qubit_count=11, repeat=2000, cutoff=0, resources={"workers": 1}))
    worker_name = wait_for_status(cluster, job_id, lambda status: status["workers"])["workers"][0]
    # Two costly saves in a row rightly lengthen the interval, and a busy disk can make any save costly. The worker logs
    # the cost of a save only during the next one.
    for save_number in (STALLED_SAVE_NUMBER, STALLED_SAVE_NUMBER + 2):
        first_layer = wait_for_saved_layer(cluster, job_id, stall_save(cluster, job_id, worker_name, save_number))
        cost_seconds = list_events(cluster, worker_name, "checkpoint_exported")[-1]["previous_cost_seconds"]
        if cost_seconds < MAX_CHEAP_SAVE_SECONDS:
            break
    assert cost_seconds < MAX_CHEAP_SAVE_SECONDS, f"precondition: the save before the stall cost {cost_seconds:.1f} s"
    start_time = time.monotonic()
    wait_until(
        lambda: cluster.get_status(job_id)["saved_layer"] != first_layer, MAX_UNSAVED_SECONDS + TOLERANCE_SECONDS, 0.5
    )
    unsaved_seconds, status = time.monotonic() - start_time, cluster.get_status(job_id)
exit_with_verdict(
    status["saved_layer"] == first_layer,
    f"{unsaved_seconds:.0f} s of computation after layer {first_layer} was saved: layer {status['layer']}, "
    f"saved_layer {status['saved_layer']}",
)
