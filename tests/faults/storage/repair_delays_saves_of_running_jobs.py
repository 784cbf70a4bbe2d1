# Bug 198: fixed
"""After the loss of a worker, a job's save waits behind all repairs of finished jobs, and the job stays `running`.

A finished sweep keeps 800 files. The disks take 1 s for a sync, and one of three workers is lost. A new job, which
computes for milliseconds and keeps its operator, then neither ends nor pauses within 30 s: a worker copies its orders
in the order of their names, and an order that is only queued has no deadline. The new job's id sorts after the sweep's.
With --control its id sorts before, and it ends in seconds under the same faults.
Needs strace. Uses the helpers of tests/faults/storage.
"""

import hashlib
import itertools
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

POINT_COUNT = 400
STALL_TIMEOUT_SECONDS = 45
SLOW_SYNC_PREFIX = [
    "strace",
    "-D",
    "-f",
    "-qq",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_exit=1s",
]


def find_request_id(job_id_prefix):
    request_ids = (f"request-{index}" for index in itertools.count())
    return next(r for r in request_ids if hashlib.sha256(f"admin\n{r}".encode()).hexdigest().startswith(job_id_prefix))


small_job = {**build_long_result_job(0, repeat=2), "checkpoint": {"keep_operator": True}}
sweep = {
    **small_job,
    "circuit": {"gates": [{"pauli": "X0", "parameter": "a"}], "repeat": 2},
    "parameters": [{"a": 0.1 + index * 1e-3} for index in range(POINT_COUNT)],
}
with Cluster(worker_count=3) as cluster:
    assert cluster.wait_for_job(cluster.submit_job(sweep, find_request_id("8")), 200)["state"] == "succeeded"
    lost_worker, *remaining_workers = cluster.list_names("worker")
    for name in remaining_workers:
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        cluster.restart_process(name, SLOW_SYNC_PREFIX)
        assert wait_until(lambda n=name, old=incarnation: cluster.get_worker_status(n)["incarnation"] != old, 30)
    assert wait_until(lambda: cluster.get_cluster_status()["under_replicated_job_count"] == 0, 60)

    cluster.kill_process(lost_worker)
    assert wait_until(lambda: cluster.get_worker_status(lost_worker)["state"] == "down", 20)
    job_id = cluster.submit_job(small_job, find_request_id("0" if IS_CONTROL else "f"))
    start_time = time.monotonic()
    wait_until(lambda: cluster.get_status(job_id)["state"] in ("succeeded", "paused"), STALL_TIMEOUT_SECONDS, 0.5)
    status = cluster.get_status(job_id)
    print(f"after {time.monotonic() - start_time:.0f} s the job is {status['state']}: {status['message']!r}")
    assert cluster.get_cluster_status()["under_replicated_job_count"] != 0, "the repair ended too early"

sys.exit(0 if status["state"] == "succeeded" else 1)
