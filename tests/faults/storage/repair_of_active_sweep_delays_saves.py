# Bug 236: fixed
"""After the loss of a worker, a job's save waits behind all repairs of another active job, and stays `running`.

As repair_delays_saves_of_running_jobs.py, but the sweep is active: its last point computes for a long time, and 400
earlier points have kept their operators. The fix of bug 198 demotes only the files of ended jobs, so the 800 repairs
again precede the final save of a job of milliseconds, which neither ends nor pauses within 45 s.
With --control the sweep has no long point, and has ended. Needs strace. Uses the helpers of tests/faults/storage.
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
QUBIT_COUNT = 10
# With an angle near 0 the operator keeps one term. With 0.3 it has 4^10, and the point takes minutes.
gates = [
    {"pauli": pauli, "parameter": "a"}
    for qubit in range(QUBIT_COUNT - 1)
    for pauli in (f"X{qubit}", f"Z{qubit} Z{qubit + 1}", f"Y{qubit + 1}")
]
sweep = {
    **small_job,
    "qubits": QUBIT_COUNT,
    "initial_states": ["0" * QUBIT_COUNT],
    "truncation": {"cutoff": 1e-7},
    "resources": {"workers": 1},
    "circuit": {"gates": gates, "repeat": 150},
    "parameters": [{"a": index * 1e-12} for index in range(POINT_COUNT)] + [{"a": 0.3}] * (not IS_CONTROL),
}
with Cluster(worker_count=3) as cluster:
    sweep_id = cluster.submit_job(sweep, find_request_id("8"))
    assert wait_until(lambda: cluster.get_status(sweep_id)["finished_run_count"] >= POINT_COUNT, 200, 0.5)
    if IS_CONTROL:
        cluster.wait_for_job(sweep_id)
    lost_worker, *remaining_workers = cluster.list_names("worker")
    for name in remaining_workers:
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        cluster.restart_process(name, SLOW_SYNC_PREFIX)
        assert wait_until(lambda n=name, old=incarnation: cluster.get_worker_status(n)["incarnation"] != old, 30)
    assert wait_until(lambda: cluster.get_cluster_status()["under_replicated_job_count"] == 0, 60)

    cluster.kill_process(lost_worker)
    assert wait_until(lambda: cluster.get_worker_status(lost_worker)["state"] == "down", 20)
    job_id = cluster.submit_job(small_job, find_request_id("f"))
    start_time = time.monotonic()
    wait_until(lambda: cluster.get_status(job_id)["state"] in ("succeeded", "paused"), STALL_TIMEOUT_SECONDS, 0.5)
    status = cluster.get_status(job_id)
    print(f"after {time.monotonic() - start_time:.0f} s the job is {status['state']}: {status['message']!r}")
    sweep_state = cluster.get_status(sweep_id)["state"]
    assert (sweep_state == "succeeded") == IS_CONTROL, f"the sweep is {sweep_state}"
    assert cluster.get_cluster_status()["under_replicated_job_count"] != 0, "the repair ended too early"

sys.exit(0 if status["state"] == "succeeded" else 1)
