# Bug 390: fixed
"""One fault that crashes all workers counts as several crashes of a job.

All workers are aborted together, and restart one after another. A sweep must survive two such faults, and so must one
run on all workers. `--control` kills the workers instead, which like a power failure leaves no crash record.
"""

import resource
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, is_process_alive, wait_until

WORKER_COUNT, FAULT_COUNT, RESTART_INTERVAL_SECONDS, TIMEOUT_SECONDS = 3, 2, 0.5, 120


def crash_workers():
    incarnations = {name: cluster.get_worker_status(name)["incarnation"] for name in names}
    for name in names:
        cluster.send_signal(name, signal.SIGKILL if IS_CONTROL else signal.SIGABRT)
    assert wait_until(lambda: not any(is_process_alive(cluster.processes[name]["pid"]) for name in names), 60)
    for name in names:
        cluster.restart_process(name)
        assert wait_until(lambda: cluster.get_worker_status(name)["incarnation"] != incarnations[name], 60)  # noqa: B023
        time.sleep(RESTART_INTERVAL_SECONDS)


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
# Without a save, a run does not pass its highest step soon after a restart.
fields = {"checkpoint": {"interval_layers": 1_000_000}}
jobs = {
    "sweep": build_chain_job(7, 200_000, [1e-9, 1e-8, 1e-7], resources={"workers": 1}, **fields),
    "spread run": build_chain_job(7, 200_000, 1e-9, resources={"workers": WORKER_COUNT}, **fields),
}
failures = []
for label, job in jobs.items():
    with Cluster(worker_count=WORKER_COUNT) as cluster:
        names = cluster.list_names("worker")
        job_id = cluster.submit_job(job)
        assert wait_until(lambda: cluster.get_status(job_id)["workers"], TIMEOUT_SECONDS), "precondition"  # noqa: B023
        time.sleep(8)
        for fault_index in range(FAULT_COUNT):
            crash_workers()
            if (status := cluster.wait_for_job(job_id, 1))["state"] == "failed":
                failures.append(f"the {label} failed after fault {fault_index + 1}: {status['message']}")
                break
exit_with_verdict(bool(failures), "; ".join(failures) or "no job failed")
