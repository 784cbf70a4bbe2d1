# Bug 1130: fixed, slow
"""A worker retains the results of all points that follow an unfinished point, although the leader has saved them.

One job has a long first observable and 9,000 short ones, whose results have 31 kB each. The worker that computes the
short ones retains each result outside of its memory budget, and sends them all in one message to a new leader. The
leading coordinator is killed after 2,000 points. The workers' peak resident memory must stay within
--memory + 10% + 16 MiB. --control lists the long observable after the first 6,000 short ones.
"""

import contextlib
import json
import os
import signal

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster
from cluster_helpers import read_memory_mib, wait_until

MEMORY_MIB = 128
MAX_RESIDENT_MIB = 1.1 * MEMORY_MIB + 16
FINISHED_POINT_COUNT = 2000


def build_sweep_job():
    job = build_chain_job(10, 480, 1e-7)
    job["qubits"] = 11
    job["circuit"]["layers"][2].append({"pauli": "X10", "angle": 0.1})
    observables = [
        {"name": f"short-{index}", "terms": [{"pauli": "Z10", "coefficient": 1 + index / 1000}]}
        for index in range(9000)
    ]
    observables.insert(6000 if IS_CONTROL else 0, {"name": "long", "terms": job.pop("observable")})
    return job | {"observables": observables, "initial_states": ["0" * 11, "1" * 11], "resources": {"workers": 1}}


def find_leader_name(cluster):
    for index in range(3):
        with contextlib.suppress(OSError), contextlib.closing(cluster.open_connection(index)) as connection:
            connection.request("GET", "/v1/health")
            if json.load(connection.getresponse())["is_leader"]:
                return f"coordinator-{index}"
    return None


def read_worker_memory(cluster, field):
    return {name: read_memory_mib(pid, field) for name, pid in cluster.pids.items() if name.startswith("worker")}


def count_finished_points(cluster, job_id):
    return cluster.get_status(job_id).get("finished_run_count", 0)


with start_cluster(2, MEMORY_MIB) as cluster:
    job_id = cluster.submit_job(build_sweep_job())
    assert wait_until(lambda: count_finished_points(cluster, job_id) >= FINISHED_POINT_COUNT, 150), (
        f"precondition: {FINISHED_POINT_COUNT} points finish within 150 s: {cluster.get_status(job_id)}"
    )
    print("resident MiB before the kill:", read_worker_memory(cluster, "VmRSS"))
    registration_count = cluster.count_log_events("worker_registered")
    os.kill(cluster.pids[find_leader_name(cluster)], signal.SIGKILL)
    wait_until(lambda: cluster.count_log_events("worker_registered") >= registration_count + 2, 40)
    for event in cluster.list_log_events("leader_elected", "worker_evicted", "worker_registered")[3:]:
        print({key: event[key] for key in ("time", "event", "worker") if key in event})
    peak_mib = read_worker_memory(cluster, "VmHWM")
    exit_with_verdict(
        max(peak_mib.values()) > MAX_RESIDENT_MIB,
        f"the workers' peak resident MiB are {peak_mib}, with a bound of {MAX_RESIDENT_MIB:.0f}; "
        f"the coordinators' peak is {cluster.get_peak_mib('coordinator')} MiB",
    )
