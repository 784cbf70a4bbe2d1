# Bug 1131: fixed, slow
"""On working disks that write under 20 MB/s, each large save counts as a hung disk and restarts the job.

Each of two workers has its own ext4 disk, which a blkio cgroup (version 1) limits to 1 MB/s. etcd's disk is not
limited. The job has default settings. --control sets `checkpoint.interval_seconds` so high that it never saves, on
equally slow disks. It needs root, and private network, mount and PID namespaces.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from capacity_helpers import END_STATES, IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import BINARY, LocalCluster, run_shell, wait_until

WORKER_NAMES = ("worker-0", "worker-1")
WRITE_BYTES_PER_SECOND = int(os.environ.get("PAULIMESH_WRITE_BYTES_PER_SECOND", "1000000"))
MAX_RESTART_COUNT = 3
TIMEOUT_SECONDS = 240


class SlowDiskCluster(LocalCluster):
    def start_processes(self, binary=BINARY):
        for name in WORKER_NAMES:
            image, mount_point = self.directory / f"{name}.img", self.directory / name
            run_shell(
                f"set -e; truncate -s 2G {image}; mkfs.ext4 -q {image}; mkdir -p {mount_point};"
                f"mount -o loop {image} {mount_point}"
            )
        super().start_processes(binary)


@contextlib.contextmanager
def limit_write_rates(cluster):
    parent = Path("/sys/fs/cgroup/blkio")
    group = parent / cluster.directory.name
    group.mkdir()
    try:
        for process in cluster.config["processes"]:
            if process["role"] == "worker":
                assert os.path.ismount(process["data_directory"]), f"precondition: a disk for {process}"
                device = os.stat(process["data_directory"]).st_dev
                limit = f"{os.major(device)}:{os.minor(device)} {WRITE_BYTES_PER_SECOND}"
                (group / "blkio.throttle.write_bps_device").write_text(limit)
                (group / "cgroup.procs").write_text(str(process["pid"]))
        yield
    finally:
        for rule in (group / "blkio.throttle.write_bps_device").read_text().splitlines():
            (group / "blkio.throttle.write_bps_device").write_text(f"{rule.split()[0]} 0")
        subprocess.run([BINARY, "cluster", "down", "--directory", cluster.directory], capture_output=True)
        assert wait_until(lambda: not (group / "tasks").read_text(), 20), f"{group} still has tasks"
        group.rmdir()


with SlowDiskCluster("--workers", "2", "--threads", "1", "--memory", "600MiB") as cluster, limit_write_rates(cluster):
    job = build_chain_job(11, 70, 1e-7)
    if IS_CONTROL:
        job["checkpoint"] = {"interval_seconds": 100_000}
    job_id, start_time, last_summary = cluster.submit_job(job), time.monotonic(), None
    while time.monotonic() < start_time + TIMEOUT_SECONDS:
        status = cluster.call_api("GET", f"/v1/jobs/{job_id}?wait=1")
        summary = [status.get(key) for key in ("state", "saved_layer", "recovery_count", "message")]
        if summary != last_summary:
            print(
                f"{time.monotonic() - start_time:4.0f} s, layer {status.get('layer')} of {status.get('layer_count')}:",
                summary,
            )
        last_summary = summary
        if status.get("state") in END_STATES or status.get("recovery_count", 0) >= MAX_RESTART_COUNT:
            break
    for event in cluster.list_log_events("attempt_started", "recovery_started", "checkpoint_committed"):
        print({key: event[key] for key in ("time", "event", "layer", "reason") if key in event})
    exit_with_verdict(
        status["recovery_count"] > 0 or status["saved_layer"] is None,
        f"{status['state']} with {status['recovery_count']} restarts and saved_layer {status['saved_layer']}",
    )
