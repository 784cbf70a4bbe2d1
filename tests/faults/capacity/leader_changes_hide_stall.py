# Bug 364: fixed
"""Each new leader starts the timeout of a stall again, so a stalled job stays `running` while the leader changes.

The only usable worker drops jumbo frames, so that TLS handshakes pass and the job file does not. Each leader is killed
after 12 s. `--control` kills none. Needs root.
"""

import signal

from capacity_helpers import IS_CONTROL, build_chain_job, drop_large_packets, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster, wait_until

TERM_SECONDS = 12
MAX_TERM_COUNT = 8


def get_incarnation():
    return cluster.call_api("GET", "/v1/cluster")["workers"][3]["incarnation"]


def is_paused():
    status = cluster.call_api("GET", path)
    return status.get("state") == "paused" and "n4 has not received" in status["message"]


cluster = start_namespace_cluster(machine_count=4, disk_mib=500)
for name in cluster.names[:3]:
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
for name in cluster.names:
    run_shell(f"ip link set v{name} mtu 9000 && ip -n {name} link set eth0 mtu 9000")
drop_large_packets("n4", 4000)
# Only new connections use the new MTU.
incarnation = get_incarnation()
cluster.send_signal("n4", signal.SIGKILL, "worker")
assert wait_until(lambda: get_incarnation() != incarnation, 120), "precondition: the worker restarts"
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", build_chain_job(100, 1, 1e-3))["id"]
for term_index in range(MAX_TERM_COUNT):
    leader_name = wait_until(cluster.find_leader, 120)
    assert leader_name, "precondition: a coordinator leads"
    if wait_until(is_paused, TERM_SECONDS, 0.25):
        exit_with_verdict(False, f"the job is paused under leader {term_index + 1}")
    if not IS_CONTROL:
        cluster.send_signal(leader_name, signal.SIGKILL, "coordinator")
exit_with_verdict(True, f"the job was not paused under {MAX_TERM_COUNT} leaders")
