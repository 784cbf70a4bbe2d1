# Bug 316: fixed, slow
"""A sweep that crashes several workers at once fails another user's sweep of short points (twin of bug 296).

Both sweeps run on each of eight workers. Once each has a thread of alice's job, all are aborted, once. The signal comes
from outside, so the reports name no job, as after an OOM kill. The first two reports make bob's job exclusive. A sweep
of short points has an attempt without a report on nearly every worker, so the leader drops alice's job from the
suspects of the dead workers, whose reports then count against bob's job alone. --control gives bob long points.
"""

import os
import resource
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from cluster_jobs import make_chain_job
from deployment_helpers import IS_CONTROL, Deployment, wait_until

WORKER_COUNT, CRASH_INTERVAL_SECONDS = 8, 0.05


def make_sweep_job(seed, repeat, point_count):
    job = make_chain_job(seed, 7, repeat, parameters=[{"a": 0.1 + index / 1e5} for index in range(point_count)])
    job["circuit"]["layers"].append([{"pauli": "X4", "parameter": "a"}])
    return job


def has_job_thread(pid, job_id):
    try:
        return any(
            path.read_text().startswith(f"run-{job_id[:8]}") for path in Path(f"/proc/{pid}/task").glob("*/comm")
        )
    except OSError:
        return False


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Deployment(WORKER_COUNT, threads=2) as cluster:
    assert cluster.start_cluster(120), "precondition: the cluster does not start"
    client = cluster.client
    pids = [cluster.list_pids(name)["worker"] for name in cluster.machines]
    crashing_id = client.submit_job(make_sweep_job(1, 200_000, WORKER_COUNT), "--user", "alice", "--request-id", "r6")
    assert wait_until(lambda: all(has_job_thread(pid, crashing_id) for pid in pids), 60), "precondition: no start"
    other_job = make_sweep_job(0, 200_000, WORKER_COUNT) if IS_CONTROL else make_sweep_job(0, 5, 50_000)
    other_id = client.submit_job(other_job, "--user", "bob", "--request-id", "r17")
    time.sleep(20)  # The pilots end.
    status = client.fetch_document("status", other_id)
    print("before the crashes:", status["state"], status["finished_run_count"], status["workers"])
    assert status["state"] == "running", "precondition"
    assert all(has_job_thread(pid, crashing_id) for pid in pids), "precondition"
    for pid in pids:
        os.kill(pid, signal.SIGABRT)
        time.sleep(CRASH_INTERVAL_SECONDS)
    time.sleep(10)
    statuses = [client.fetch_document("status", job_id) for job_id in (crashing_id, other_id)]
has_fault = statuses[1]["state"] == "failed"
print("FAULT:" if has_fault else "OK:", [(status["user"], status["state"], status["message"]) for status in statuses])
sys.exit(has_fault)
