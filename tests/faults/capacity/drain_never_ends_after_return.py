# Bug 1136: fixed, slow
"""A worker that was down during a change of leader keeps a superseded layer, and cannot be drained until that run ends.

The job has a short result, and the worker only held the second copy of its saved layer. The new leader never learns of
that layer, and neither copies nor deletes its files while the attempt exists. Promise O5.

--control does not kill the leader.
"""

import sys

from storage_cluster import IS_CONTROL, Cluster, wait_until
from sweep_helpers import build_sweep

DRAIN_TIMEOUT_SECONDS = 30

job = {**build_sweep(0), "checkpoint": {"interval_seconds": 3}}
job["circuit"]["layers"] *= 4
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(job)
    first_layer = wait_until(lambda: cluster.get_status(job_id)["saved_layer"], 30)
    holder_names = {name for names in cluster.list_holders("*.terms").values() for name in names}
    (name,) = holder_names - set(cluster.get_status(job_id)["workers"])
    cluster.kill_process(name)
    assert wait_until(lambda: [name] in cluster.list_holders("*.terms").values(), 60), "the layer was not superseded"
    if not IS_CONTROL:
        cluster.kill_process(cluster.find_leader())
        assert wait_until(lambda: len(cluster.list_log_events("coordinator", "leader_elected")) > 1, 60)
    cluster.restart_process(name)
    assert wait_until(lambda: cluster.get_worker_status(name)["state"] == "up", 30)
    assert cluster.run_command("drain", name).returncode == 0
    is_drained = wait_until(lambda: cluster.get_worker_status(name)["state"] == "drained", DRAIN_TIMEOUT_SECONDS, 0.2)
    worker, status = cluster.get_worker_status(name), cluster.get_status(job_id)
    file_names = [file_name for file_name, names in cluster.list_holders("[!_]*").items() if names == [name]]
    assert status["state"] == "running", status
print(
    f"{'OK' if is_drained else 'FAULT'}: {name} is {worker['state']} with the message {worker['message']!r}; "
    f"it held layer {first_layer}, and layer {status['saved_layer']} is saved; files only on {name}: {file_names}"
)
sys.exit(not is_drained)
