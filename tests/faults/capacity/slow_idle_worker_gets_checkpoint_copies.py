# Bug 1133: fixed, slow
"""One idle worker with a slow link becomes the target of a spread job's checkpoint copies.

The job then saves no layer for minutes, and stays `running` after its last step. `--control` omits the bandwidth limit.
`--evicted` makes the worker a member first: its eviction as a straggler leaves it idle, and so the preferred target.
That eviction needs idle processors.
"""

import sys
import time

from capacity_helpers import IS_CONTROL, build_quench_job, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster
from scale_helpers import follow_job

STARTS_AS_MEMBER = "--evicted" in sys.argv and not IS_CONTROL
SLOW_WORKER = "n9"
DATA_PORT = 7701
FINAL_SAVE_TIMEOUT_SECONDS = 60


def limit_data_bandwidth(prefix, device):
    """Limit the data port's packets that leave `device` to 1 Mbit/s. Heartbeats are exempt, so none is lost."""
    run_shell(f"{prefix} tc qdisc add dev {device} root handle 1: htb")
    run_shell(f"{prefix} tc class add dev {device} parent 1: classid 1:1 htb rate 1mbit")
    for field in ("sport", "dport"):
        selector = f"match ip {field} {DATA_PORT} 0xffff"
        run_shell(f"{prefix} tc filter add dev {device} parent 1: protocol ip u32 {selector} flowid 1:1")


cluster = start_namespace_cluster(machine_count=16, memory="256MiB")
cluster.get_status = lambda job_id: cluster.call_api("GET", f"/v1/jobs/{job_id}")
client_command = f"PAULIMESH_CLUSTER={cluster.config} {cluster.binary}"
if not IS_CONTROL:
    limit_data_bandwidth("", f"v{SLOW_WORKER}")
    limit_data_bandwidth(f"ip netns exec {SLOW_WORKER}", "eth0")
if not STARTS_AS_MEMBER:
    run_shell(f"{client_command} drain {SLOW_WORKER}")  # Keeps it out of the run's placement.
job = build_quench_job(
    1.5e-5,
    36,
    checkpoint={"keep_operator": True, "interval_seconds": 5},
    resources={"workers": 16 if STARTS_AS_MEMBER else 15},
)
job_id = cluster.call_api("POST", "/v1/jobs", job)["id"]
status = follow_job(cluster, job_id, 150, lambda status: len(status["workers"]) == 15)
assert len(status["workers"]) == 15, f"precondition: 15 members: {status}"
assert SLOW_WORKER not in status["workers"], f"precondition: 15 members: {status}"
run_shell(f"{client_command} undrain {SLOW_WORKER}")
status = follow_job(cluster, job_id, 100, lambda status: status["layer"] == status["layer_count"] > 0)
assert status["layer"] == status["layer_count"], f"precondition: the last step ends: {status}"
computed_time = time.monotonic()
status = follow_job(cluster, job_id, FINAL_SAVE_TIMEOUT_SECONDS)
exit_with_verdict(
    status["state"] != "succeeded",
    f"{time.monotonic() - computed_time:.0f} s after layer {status['layer']}, the job is {status['state']} "
    f"with saved_layer {status['saved_layer']}",
)
