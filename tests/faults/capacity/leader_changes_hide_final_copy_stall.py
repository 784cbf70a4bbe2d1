# Bug 458: fixed, slow
"""Each new leader starts the timeout of a final operator's copy again, so the job stays `running` for over 30 s.

The data port of n4 is cut off, and n4 computes a job with `keep_operator`. Each leader is killed after 8 s. The job
must be paused or succeed within 30 s. `--control` kills no leader. Needs root.
"""

import signal
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import start_namespace_cluster, wait_until

TERM_SECONDS, STALL_SECONDS = 8, 45


def get_status():
    return cluster.call_api("GET", path)


def set_draining(action):
    for name in other_names:
        cluster.call_api("POST", f"/v1/workers/{name}/{action}")


cluster = start_namespace_cluster(machine_count=5, disk_mib=400)
other_names = [name for name in cluster.names if name != "n4"]
for name in other_names:
    cluster.cut_link(name, "n4", 7701)
set_draining("drain")  # Only selects n4 for the run.
job = build_chain_job(5, 3, 1e-6, checkpoint={"keep_operator": True}, resources={"workers": 1})
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]
assert wait_until(lambda: get_status()["progress"] == 1, 60), "precondition: n4 computes the job"
set_draining("undrain")
start_time = time.monotonic()
while time.monotonic() < start_time + STALL_SECONDS:
    leader_name = wait_until(cluster.find_leader, 120)
    if wait_until(lambda: get_status()["state"] in ("paused", "succeeded"), TERM_SECONDS, 0.25):
        exit_with_verdict(False, f"the job is paused or has succeeded after {time.monotonic() - start_time:.0f} s")
    status = get_status()
    if not IS_CONTROL:
        cluster.send_signal(leader_name, signal.SIGKILL, "coordinator")
        time.sleep(0.2)
exit_with_verdict(
    True, f"after {time.monotonic() - start_time:.0f} s the job is {status['state']}: {status['message']}"
)
