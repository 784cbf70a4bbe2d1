# Bug 1136: fixed, slow
"""A worker stays `draining` until a run that has left it ends, which can take hours. No fault is injected.

The run has a long result (over 32 KiB). Its worker writes a partial result file every 5 s, and another before each
save. If both fall between two heartbeats, the first is never reported. The leader neither copies nor deletes it while
the attempt exists, and a drain keeps the attempt. The files are in a tmpfs, since short syncs make that likely.

--control saves every 4 s, so that no periodic file precedes a save.
"""

import sys
import tempfile

from storage_cluster import IS_CONTROL, Cluster, enter_mount_namespace, run_shell, wait_until
from sweep_helpers import build_sweep

MAX_SAVE_COUNT, DRAIN_TIMEOUT_SECONDS = 14, 30


def has_uncopied_file_or_enough_saves(cluster):
    single_copy_count = sum(len(names) == 1 for names in cluster.list_holders("*.result").values())
    save_count = len(cluster.list_log_events("coordinator", "checkpoint_committed"))
    # Two files can be in the middle of their copy or deletion.
    return single_copy_count > 2 or save_count >= MAX_SAVE_COUNT


enter_mount_namespace()
tempfile.tempdir = tempfile.mkdtemp()
run_shell(f"mount -t tmpfs none {tempfile.tempdir}")
job = {**build_sweep(0, qubit_count=6), "checkpoint": {"interval_seconds": 4 if IS_CONTROL else 5}}
job["circuit"]["layers"] *= 4
job["circuit"]["repeat"] = 100000
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: has_uncopied_file_or_enough_saves(cluster), 120, 0.5)
    (name,) = cluster.get_status(job_id)["workers"]
    assert cluster.run_command("drain", name).returncode == 0
    is_drained = wait_until(lambda: cluster.get_worker_status(name)["state"] == "drained", DRAIN_TIMEOUT_SECONDS, 0.2)
    worker, status = cluster.get_worker_status(name), cluster.get_status(job_id)
    file_names = [file_name for file_name, names in cluster.list_holders("[!_]*").items() if names == [name]]
    assert status["state"] == "running", status
print(
    f"{'OK' if is_drained else 'FAULT'}: {name} is {worker['state']} with {worker['attempt_count']} attempts and the "
    f"message {worker['message']!r}; the job runs on {status['workers']} at layer {status['layer']}; "
    f"files only on {name}: {file_names}"
)
sys.exit(not is_drained)
