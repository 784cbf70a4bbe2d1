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


def list_started_save_layers(cluster, worker_name):
    lines = (cluster.directory / f"logs/{worker_name}.log").read_text().splitlines()
    return [json.loads(line)["layer"] for line in lines if '"checkpoint_write_started"' in line and line.endswith("}")]


def wait_for_saved_layer(cluster, job_id, min_layer):
    return wait_for_status(cluster, job_id, lambda status: (status["saved_layer"] or 0) >= min_layer)["saved_layer"]


with start_cluster(2, 400, "--coordinator-option=--worker-timeout=30") as cluster:
    job_id = cluster.submit_job(build_chain_job(qubit_count=11, repeat=2000, cutoff=0, resources={"workers": 1}))
    worker_name = wait_for_status(cluster, job_id, lambda status: status["workers"])["workers"][0]
    layers = wait_until(
        lambda: list_started_save_layers(cluster, worker_name)[STALLED_SAVE_NUMBER - 1 :],
        80 * STALLED_SAVE_NUMBER,
        0.002,
    )
    assert layers, f"precondition: save {STALLED_SAVE_NUMBER} did not start within {80 * STALLED_SAVE_NUMBER} s"
    stalled_layer = layers[0]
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
    first_layer = wait_for_saved_layer(cluster, job_id, stalled_layer)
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
