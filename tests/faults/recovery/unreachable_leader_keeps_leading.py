# Bug 481: fixed
"""The leader's machine stops accepting connections, but can still open them, so its coordinator renews the lease.

A stateful firewall, as ufw and firewalld have by default, is enabled there. With `--address` the machine gets another
IP address instead. Another coordinator must lead, also after the next election. Before that, only one follower cannot
connect to the leader, which must not resign. Needs root.
"""

import json
import signal
import sys
import time

from cluster_helpers import build_hubbard_job, run_shell, start_namespace_cluster, wait_until

FOLLOWER_CUT_SECONDS = 20  # Five failed queries take 13 s.


def set_firewall(name, rule):
    run_shell(
        f"nsenter --net=/run/netns/{name} nft 'flush ruleset; add table inet filter;"
        " add chain inet filter input { type filter hook input priority 0; };"
        f" add rule inet filter input iifname eth0 {rule} drop'"
    )


def list_events(event_name):
    paths = cluster.directory.glob("n?/n?/logs/*coordinator*")
    return [line for path in paths for line in path.read_text().splitlines() if f'"{event_name}"' in line]


def find_leader_among(names):
    for name in names:
        status, text = cluster.send_request("GET", "/v1/health", name=name, timeout_seconds=2)
        if status == 200 and json.loads(text)["is_leader"]:
            return name
    return None


def has_succeeded(names, job_id):
    responses = (cluster.send_request("GET", f"/v1/jobs/{job_id}", name=name, timeout_seconds=2) for name in names)
    return all(status == 200 and json.loads(text)["state"] == "succeeded" for status, text in responses)


cluster = start_namespace_cluster(machine_count=4, disk_mib=400)
job_id = cluster.call_api("POST", "/v1/jobs", build_hubbard_job(1, 1e-3))["id"]
assert wait_until(lambda: has_succeeded(cluster.names[:3], job_id), 60), "precondition: the job succeeds"

leader_name = wait_until(cluster.find_leader, 30)
follower_name = min(set(cluster.names[:3]) - {leader_name})
set_firewall(leader_name, f"ip saddr {cluster.get_host(follower_name)} tcp dport 7700")
time.sleep(FOLLOWER_CUT_SECONDS)
assert list_events("leader_elected"), "precondition: the coordinators' logs are found"
assert not list_events("leader_unreachable"), "the leader resigned although one follower could connect to it"
run_shell(f"nsenter --net=/run/netns/{leader_name} nft flush ruleset")

leader_name = wait_until(cluster.find_leader, 30)
other_names = sorted(set(cluster.names[:3]) - {leader_name})
if "--address" in sys.argv:
    subnet = cluster.get_host(leader_name).removesuffix(".2")
    run_shell(
        f"set -e; ip -n {leader_name} address flush dev eth0; ip -n {leader_name} address add {subnet}.99/24 dev eth0;"
        f"ip -n {leader_name} route add default via {subnet}.1"
    )
else:
    set_firewall(leader_name, "ct state != { established, related }")
start_time = time.monotonic()
next_name = wait_until(lambda: find_leader_among(other_names), 60)
assert next_name, f"no other coordinator leads, although none can connect to {leader_name}"
assert wait_until(lambda: has_succeeded(other_names, job_id), 60), f"{next_name} leads, but serves no status"
print(f"{next_name} serves {time.monotonic() - start_time:.0f} s after {leader_name} became unreachable")

election_count = len(list_events("leader_elected"))
cluster.send_signal(next_name, signal.SIGTERM, "coordinator")
assert wait_until(lambda: len(list_events("leader_elected")) > election_count, 60), "no election followed"
assert wait_until(lambda: find_leader_among(other_names), 60), "no reachable coordinator leads"
assert len(list_events("leader_unreachable")) <= 1, f"{leader_name} was elected again"
