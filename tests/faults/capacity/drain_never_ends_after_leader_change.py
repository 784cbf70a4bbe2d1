# Bug 1136: fixed, slow
"""After a change of leader, a worker stays `draining` until a run that has left it ends, which can take hours.

The run has a long result (over 32 KiB), and its worker writes a partial result file every 5 s. The new leader never
learns of a file that was superseded during the election. It neither copies nor deletes that file while the attempt
exists, and a drain keeps the attempt. Promise O5.

--control does not kill the leader.
"""

import sys
import time

from storage_cluster import IS_CONTROL, Cluster, wait_until
from sweep_helpers import build_sweep

DRAIN_TIMEOUT_SECONDS = 30
# The next file follows after 5 s, and an election takes 4 s.
KILL_DELAY_SECONDS = 2.5

job = build_sweep(0, qubit_count=6)
job["circuit"]["layers"] *= 4
job["circuit"]["repeat"] = 100000
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: cluster.list_holders("*.result"), 60)
    (name,) = cluster.get_status(job_id)["workers"]
    time.sleep(KILL_DELAY_SECONDS)
    if not IS_CONTROL:
        cluster.kill_process(cluster.find_leader())
        assert wait_until(lambda: len(cluster.list_log_events("coordinator", "leader_elected")) > 1, 60)
    assert cluster.run_command("drain", name).returncode == 0
    is_drained = wait_until(lambda: cluster.get_worker_status(name)["state"] == "drained", DRAIN_TIMEOUT_SECONDS, 0.2)
    worker, status = cluster.get_worker_status(name), cluster.get_status(job_id)
    file_names = [file_name for file_name, names in cluster.list_holders("[!_]*").items() if name in names]
    assert status["state"] == "running", status
print(
    f"{'OK' if is_drained else 'FAULT'}: {name} is {worker['state']} with {worker['attempt_count']} attempts and the "
    f"message {worker['message']!r}; the job runs on {status['workers']} at layer {status['layer']}; "
    f"its files: {file_names}"
)
sys.exit(not is_drained)
