# Bug 1621: fixed, slow
"""With two full disks that hold both copies of a saved layer, the leader deletes each copy that should relieve them.

After a job's first save, foreign files fill the disks of the first and the third of four workers, up to less than one
file. The others have ample space. The leader copies a file of the saved layer to one of those, selects that new copy as
the surplus one, copies the file to the other, and so on. The job must go on saving, and finish with its kept operator.

With --control, the full disks are those of the first and the second worker. Needs root.
"""

import collections
import contextlib
import os
import shutil
import sys
import time

from capacity_helpers import build_chain_job
from storage_cluster import ACTIVE_STATES, IS_CONTROL, Cluster, enter_mount_namespace, run_shell, wait_until

FULL_WORKERS = ("worker-0", "worker-1" if IS_CONTROL else "worker-2")
DISK_BYTES = 100 << 20
REMAINING_BYTES = DISK_BYTES // 50 + (300 << 10)  # A worker leaves 2% of its disk free.
TIMEOUT_SECONDS = 75


def list_copies():
    """Return {(file name, worker, inode)}; tmpfs gives each new copy a new inode number."""
    return {
        (entry.name, name, entry.inode())
        for name in cluster.list_names("worker")
        for entry in os.scandir(cluster.get_file_directory(name))
        if not entry.name.startswith("_")
    }


enter_mount_namespace()
with Cluster(worker_count=4) as cluster, contextlib.ExitStack() as mounts:
    for name in cluster.list_names("worker"):
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        directory = cluster.processes[name]["data_directory"]
        run_shell(f"mount -t tmpfs -o size={DISK_BYTES} none {directory}")
        mounts.callback(run_shell, f"umount -l {directory}")
        cluster.restart_process(name)
        cluster.wait_for_registration(name, incarnation)
    checkpoint = {"interval_layers": 60, "keep_operator": True}
    job_id = cluster.submit_job(build_chain_job(9, 100, 1e-9, resources={"workers": 4}, checkpoint=checkpoint))
    assert wait_until(lambda: cluster.get_status(job_id)["saved_layer"], 60), "precondition: a layer is saved"
    for name in FULL_WORKERS:
        directory = cluster.get_file_directory(name).parent
        run_shell(f"fallocate -l {shutil.disk_usage(directory).free - REMAINING_BYTES} {directory}/filler")
    copies, deadline = set(), time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        for _ in range(400):
            copies |= list_copies()
            time.sleep(0.01)
        status = cluster.get_status(job_id)
        max_copy_count = max(collections.Counter(name for name, _, _ in copies).values(), default=0)
        free_kib = [shutil.disk_usage(cluster.get_file_directory(name)).free >> 10 for name in FULL_WORKERS]
        print(
            {key: status[key] for key in ("state", "layer", "saved_layer", "recovery_count")},
            f"most copies of one file: {max_copy_count}, free KiB: {free_kib}",
            status["message"][:90],
        )
        if status["state"] not in ACTIVE_STATES:
            break
    if status["state"] != "succeeded":
        sys.exit(f"FAULT: the job is {status['state']} after {TIMEOUT_SECONDS} s: {status['message']}")
    if max_copy_count > 6:
        sys.exit(f"FAULT: one file was copied {max_copy_count} times")
