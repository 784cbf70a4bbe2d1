# Bug 315: fixed, slow
"""A run that `drain` moves to another worker restarts its save interval without saving.

The run's worker is drained every 45 s, as in the manual's service and upgrade procedures. No layer is saved, and a
crash after 140 s repeats all work, although the limit is 60 s. --control drains workers that the run does not use.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

DRAIN_TIMES_SECONDS, CRASH_TIME_SECONDS, MAX_UNSAVED_SECONDS = [45, 90], 140, 75

with Cluster(worker_count=3) as cluster:
    # A run that takes over half of a worker's threads would save every 20 s.
    for name in cluster.list_names("worker"):
        cluster.kill_process(name)
    cluster.start_processes("--threads", "4")
    job_id = cluster.submit_job(build_chain_job(7, 200_000, 1e-9))
    assert wait_until(lambda: cluster.get_status(job_id)["layer"] > 0, 60), "precondition: the job does not start"
    start_time = save_time = time.monotonic()
    saved_layer, max_unsaved_seconds = None, 0
    while (now := time.monotonic()) < start_time + CRASH_TIME_SECONDS:
        status = cluster.get_status(job_id)
        assert status["state"] in ("running", "queued"), f"precondition: {status}"
        assert status["recovery_count"] == 0, f"precondition: {status}"
        max_unsaved_seconds = max(max_unsaved_seconds, now - save_time)
        if status["saved_layer"] != saved_layer:
            saved_layer, save_time = status["saved_layer"], now
        if DRAIN_TIMES_SECONDS and now > start_time + DRAIN_TIMES_SECONDS[0]:
            name = next(name for name in cluster.list_names("worker") if (name in status["workers"]) != IS_CONTROL)
            print(
                f"{DRAIN_TIMES_SECONDS.pop(0)} s: layer {status['layer']}, saved_layer {saved_layer}; draining {name}"
            )
            cluster.run_command("drain", name, "--wait").check_returncode()
            cluster.run_command("undrain", name).check_returncode()
        time.sleep(0.5)
    cluster.kill_process(status["workers"][0])
    assert wait_until(lambda: cluster.get_status(job_id)["recovery_count"] > 0, 30), "precondition: no recovery"
    time.sleep(2)
    restart_layer = cluster.list_log_events("coordinator", "attempt_started")[-1]["layer"]
exit_with_verdict(
    max_unsaved_seconds > MAX_UNSAVED_SECONDS,
    f"up to {max_unsaved_seconds:.0f} s were unsaved; a crash at layer {status['layer']} restarted at {restart_layer}",
)
