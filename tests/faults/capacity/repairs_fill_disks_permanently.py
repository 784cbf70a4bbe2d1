# Bug 1135: fixed, slow
"""Repair copies fill the surviving workers' disks during an outage, and stay after the other workers have returned.

Four workers of 100 MiB have disks of 600 MiB: 2.5 times their memory, plus 350 MiB for kept operators, of which they
use about 320 MiB. Two workers are down until the repairs have ended, as in a rolling upgrade or a rack's outage, and
return with all their files. A later job on all four workers must save a layer. --control omits the outage. It needs
root, and a private mount namespace.
"""

import itertools
import os
import shutil
import signal
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import BINARY, LocalCluster, run_shell, wait_until

WORKER_NAMES = [f"worker-{index}" for index in range(4)]
DISK_MIB = 600
KEPT_JOB_COUNT = 80


class SmallDiskCluster(LocalCluster):
    def start_processes(self, binary=BINARY):
        for path in (self.directory / name for name in WORKER_NAMES):
            if not path.exists():
                run_shell(f"mkdir {path} && mount -t tmpfs -o size={DISK_MIB}M none {path}")
        super().start_processes(binary)


def list_used_mib(cluster):
    return [shutil.disk_usage(cluster.directory / name).used >> 20 for name in WORKER_NAMES]


def wait_for_constant_usage(cluster, constant_seconds):
    usage, change_time = None, None
    for _ in range(600):
        if (new_usage := list_used_mib(cluster)) != usage:
            usage, change_time = new_usage, time.monotonic()
        elif time.monotonic() > change_time + constant_seconds:
            break
        time.sleep(0.1)
    return usage


def select_stopped_workers(cluster):
    """Return the two workers whose loss leaves the most files with one live copy."""
    files = {name: set(os.listdir(cluster.directory / name / "files")) for name in WORKER_NAMES}
    return max(itertools.combinations(WORKER_NAMES, 2), key=lambda pair: len(files[pair[0]] ^ files[pair[1]]))


def has_all_copies(cluster):
    status = cluster.call_api("GET", "/v1/cluster")
    return status.get("under_replicated_job_count") == 0 and all(item["state"] == "up" for item in status["workers"])


with SmallDiskCluster("--workers", "4", "--threads", "1", "--memory", "100MiB") as cluster:
    kept_job = build_chain_job(10, 5, 0, checkpoint={"keep_operator": True}, resources={"workers": 1})
    for job_id in [cluster.submit_job(kept_job) for _ in range(KEPT_JOB_COUNT)]:
        assert cluster.wait_for_job(job_id, 100)["state"] == "succeeded", "precondition: each job keeps its operator"
    print("used MiB with the kept operators:", wait_for_constant_usage(cluster, 1))
    if not IS_CONTROL:
        for name in select_stopped_workers(cluster):
            os.kill(cluster.pids[name], signal.SIGKILL)
        assert wait_until(lambda: cluster.count_log_events("worker_evicted") >= 2, 20), "precondition: two evictions"
        print("used MiB during the outage:", wait_for_constant_usage(cluster, 3))
        cluster.start_processes()
    assert wait_until(lambda: has_all_copies(cluster), 30), "precondition: all workers are up, without missing copies"
    print("used MiB with all workers up and no missing copies:", wait_for_constant_usage(cluster, 12))
    job_id = cluster.submit_job(
        build_chain_job(11, 1000, 0, checkpoint={"interval_layers": 18}, resources={"workers": 4})
    )
    wait_until(lambda: cluster.get_status(job_id)["saved_layer"], 30)
    status = cluster.print_status("the later job:", job_id)
    exit_with_verdict(
        status["saved_layer"] is None, f"saved_layer is {status['saved_layer']} at layer {status['layer']}"
    )
