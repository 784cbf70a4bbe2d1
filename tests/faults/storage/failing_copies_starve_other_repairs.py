# Bug 362: fixed
"""Copies from unreachable holders occupy a worker for good, so that it repairs no other file.

Two sweeps keep their operators on separate pairs of workers. The data ports of the first pair are blocked, and that
pair is drained, so that the copies of its files keep failing. A worker of the second pair must still drain.
`--control` blocks no port.
"""

import sys

from outage_helpers import block_data_ports, enter_network_namespace
from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

POINT_COUNT = 70  # With two files each, they exceed the 128 repairs that are ordered for a worker.
TIMEOUT_SECONDS = 180


def set_live_workers(live_names):
    for name in names:
        cluster.kill_process(name)
    assert wait_until(
        lambda: all(cluster.get_worker_status(name)["state"] == "down" for name in names), TIMEOUT_SECONDS
    )
    for name in live_names:
        cluster.restart_process(name)
    assert wait_until(
        lambda: all(cluster.get_worker_status(name)["state"] != "down" for name in live_names), TIMEOUT_SECONDS
    )


def run_sweep(holder_names, seed):
    set_live_workers(holder_names)
    job = build_long_result_job(seed, repeat=2) | {"checkpoint": {"keep_operator": True}}
    job["circuit"]["gates"].append({"pauli": "X0", "parameter": "angle"})
    job["parameters"] = [{"angle": 0.3 + 0.01 * index} for index in range(POINT_COUNT)]
    job_id = cluster.submit_job(job)
    assert cluster.wait_for_job(job_id, 2 * TIMEOUT_SECONDS)["state"] == "succeeded"
    return job_id, holder_names


enter_network_namespace()
with Cluster(worker_count=5) as cluster:
    names = cluster.list_names("worker")
    # Repairs are ordered by job id.
    (_, blocked_names), (job_id, source_names) = sorted([run_sweep(names[:2], 0), run_sweep(names[2:4], 1)])
    if not IS_CONTROL:
        block_data_ports(cluster, blocked_names, "drop")
    set_live_workers(names)
    for name in [*blocked_names, source_names[0]]:
        assert cluster.run_command("drain", name).returncode == 0
    is_drained = wait_until(lambda: cluster.get_worker_status(source_names[0])["state"] == "drained", TIMEOUT_SECONDS)
    print("repaired files:", len(list(cluster.get_file_directory(names[4]).glob(f"*{job_id}*"))))
sys.exit(0 if is_drained else 1)
