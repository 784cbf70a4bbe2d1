# Bug 296: fixed, slow
"""One job that crashes several workers at once fails another user's job, which never crashed one.

Both jobs have a run on each of eight workers. A worker is aborted once it has had a thread of alice's job for a second.
The signal comes from outside, so the report names no job, as after an OOM kill. The first two reports make both jobs
exclusive, which discards alice's attempts on the dead workers that have not reported yet. Their reports then count as
crashes of bob's job alone. --control gives alice's job one run, so that one worker crashes at a time.
"""

import contextlib
import os
import resource
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from cluster_jobs import make_chain_job
from deployment_helpers import IS_CONTROL, Deployment, wait_until

WORKER_COUNT, CRASH_DELAY_SECONDS, TIMEOUT_SECONDS = 8, 1, 90


def make_sweep_job(seed, point_count, **fields):
    job = make_chain_job(
        seed, 7, 500_000, parameters=[{"a": (index + 1) / 50} for index in range(point_count)], **fields
    )
    job["circuit"]["layers"].append([{"pauli": "X4", "parameter": "a"}])
    return job


def has_job_thread(pid, job_id):
    return any(path.read_text().startswith(f"run-{job_id[:8]}") for path in Path(f"/proc/{pid}/task").glob("*/comm"))


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Deployment(WORKER_COUNT, threads=2) as cluster:
    assert cluster.start_cluster(120), "precondition: the cluster does not start"
    client = cluster.client

    def get_status(job_id):
        return client.fetch_document("status", job_id)

    # The leader updates jobs in the order of their ids, so the one with the lower id evicts the other.
    other_id = client.submit_job(make_sweep_job(0, WORKER_COUNT), "--user", "bob", "--request-id", "r17")
    assert wait_until(lambda: len(get_status(other_id)["workers"]) == WORKER_COUNT, 60), "precondition: no start"
    time.sleep(20)
    fields = {} if IS_CONTROL else {"resources": {"workers": WORKER_COUNT}}
    crashing_id = client.submit_job(make_sweep_job(1, 1, **fields), "--user", "alice", "--request-id", "r6")
    first_seen_times, aborted_pids = {}, set()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline and get_status(crashing_id)["state"] != "failed":
        for name in cluster.machines:
            with contextlib.suppress(OSError):
                pid, now = cluster.list_pids(name)["worker"], time.monotonic()
                if not has_job_thread(pid, crashing_id):
                    first_seen_times.pop(pid, None)
                elif now >= first_seen_times.setdefault(pid, now) + CRASH_DELAY_SECONDS:
                    os.kill(pid, signal.SIGABRT)
                    aborted_pids.add(pid)
    time.sleep(4)
    assert aborted_pids, "precondition: no worker has crashed"
    statuses = [get_status(job_id) for job_id in (crashing_id, other_id)]
has_fault = statuses[1]["state"] == "failed"
print(
    "FAULT:" if has_fault else "OK:",
    len(aborted_pids),
    "crashes;",
    [(s["user"], s["state"], s["message"]) for s in statuses],
)
sys.exit(has_fault)
