# Bug 196: fixed
"""Each refused point keeps up to 45 KiB in the leader's memory and in etcd, also after its job has ended.

The manual allows 70 bytes for a finished point of an active job. A sweep is refused at all its points and resumed once
without a change. A new leader of the idle cluster then holds every point's result twice.
With --control the capacity suffices, and the job succeeds. Uses the helpers of tests/faults/storage.
"""

import random
import signal
import sys
import time
from pathlib import Path

from storage_cluster import IS_CONTROL, Cluster, wait_until

POINT_COUNT = 600
MAX_BYTES_PER_POINT = 20_000  # Far above 70 bytes and a manifest, to allow for the allocator.


def read_leader_bytes(cluster):
    status = Path(f"/proc/{cluster.processes[cluster.find_leader()]['pid']}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) * 1024


def restart_coordinators(cluster):
    """Return once the new leader has loaded the jobs and has read all records."""
    for name in cluster.list_names("coordinator"):
        cluster.send_signal(name, signal.SIGTERM)
        time.sleep(0.3)
        cluster.kill_process(name)
    scrub_count = len(cluster.list_log_events("coordinator", "records_scrubbed"))
    for name in cluster.list_names("coordinator"):
        cluster.restart_process(name)
    assert wait_until(lambda: cluster.get_cluster_status().get("under_replicated_job_count") == 0, 60)
    assert wait_until(lambda: len(cluster.list_log_events("coordinator", "records_scrubbed")) > scrub_count, 60)


generator = random.Random(1)
job = {
    "model": {"type": "ising", "size": [1, 12], "field": {"parameter": "a"}, "time_step": 0.05, "steps": 9},
    "initial_states": ["".join(generator.choices("01+r", k=12)) for _ in range(256)],
    "observable": {"quantity": "spin", "site": 6},
    "truncation": {"cutoff": 1e-3},
    "parameters": [{"a": 1 + index * 1e-5} for index in range(POINT_COUNT)],
    "resources": {"partitions": 1, "partition_capacity": 1000 if IS_CONTROL else 16},
}
with Cluster() as cluster:
    restart_coordinators(cluster)
    empty_bytes = read_leader_bytes(cluster)
    job_id = cluster.submit_job(job)
    state = cluster.wait_for_job(job_id, 300)["state"]
    assert state == ("succeeded" if IS_CONTROL else "refused"), state
    if not IS_CONTROL:
        cluster.call_api("POST", f"/v1/jobs/{job_id}/resume", {})
        assert cluster.wait_for_job(job_id, 300)["state"] == "refused"
    restart_coordinators(cluster)
    # The leader releases the buffers of its reads within seconds.
    deadline = time.monotonic() + 30
    while (bytes_per_point := (read_leader_bytes(cluster) - empty_bytes) // POINT_COUNT) > MAX_BYTES_PER_POINT:
        if time.monotonic() > deadline:
            break
        time.sleep(0.5)
    database_mib = max(path.stat().st_size for path in cluster.directory.rglob("db")) >> 20

print(f"the idle leader holds {bytes_per_point} bytes for each point; etcd's database has {database_mib} MiB")
sys.exit(1 if bytes_per_point > MAX_BYTES_PER_POINT else 0)
