# Bug 1146: fixed, slow
"""An export waits 10 s for a paused holder at every 16 MiB, also long after the leader has evicted that worker.

The first holder of a kept operator is paused just before the export starts. With --control it is paused and evicted
first.
"""

import signal
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, wait_until

MAX_DELAY_SECONDS = 30
JOB = {
    "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.05, "steps": 8},
    "observable": {"quantity": "spin", "site": [2, 2]},
    "truncation": {"cutoff": 1e-7},
    "symmetry": False,
    "resources": {"workers": 1},
    "checkpoint": {"keep_operator": True},
}


def measure_export_seconds():
    start_time = time.monotonic()
    status, _ = cluster.send_request("GET", f"/v1/jobs/{job_id}/operator?largest=10", timeout_seconds=200)
    assert status == 200, status
    return time.monotonic() - start_time


with Cluster(worker_count=2, memory="1500MiB") as cluster:
    job_id = cluster.submit_job(JOB)
    assert (status := cluster.wait_for_job(job_id))["state"] == "succeeded", status
    holder = cluster.list_log_events("coordinator", "attempt_started")[-1]["last_worker"]
    file_mib = max(path.stat().st_size for path in cluster.get_file_directory(holder).iterdir()) >> 20
    usual_seconds = measure_export_seconds()
    cluster.send_signal(holder, signal.SIGSTOP)
    if IS_CONTROL:
        assert wait_until(lambda: cluster.get_worker_status(holder)["state"] == "down", 30)
    seconds = measure_export_seconds()
    has_fault = seconds > usual_seconds + MAX_DELAY_SECONDS
    print(
        f"{'FAULT' if has_fault else 'OK'}: {file_mib} MiB took {usual_seconds:.0f} s, and {seconds:.0f} s beside the "
        f"paused {holder}, which is {cluster.get_worker_status(holder)['state']}"
    )
sys.exit(has_fault)
