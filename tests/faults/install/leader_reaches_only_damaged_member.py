# Bug 1000: fixed
"""A new leader that reaches only a member with a damaged `transaction` record confirms writes that no other applies.

The link between n2 and the Raft leader n3 fails, so the member of n2 has no leader, and its coordinator reaches only
the damaged member of n1. That coordinator gets the lease while the others are paused. It must resign without serving.
With --control the link does not fail.
"""

import base64
import os
import re
import signal
import sys

from cluster_helpers import start_namespace_cluster, wait_until
from deployment_helpers import IS_CONTROL, SETUP_TIMEOUT_SECONDS
from process_helpers import pause_processes

cluster = start_namespace_cluster(machine_count=3, disk_mib=500)


def make_raft_leader(name):
    if (leader := cluster.find_etcd_leader()) and leader != name:
        member_id = cluster.call_etcd(name, "maintenance/status", {})["header"]["member_id"]
        cluster.call_etcd(leader, "maintenance/transfer-leadership", {"targetID": member_id})
    return leader == name


def read_range(name, prefix):
    """Return the response of the member of `name` for the keys that start with `prefix`."""
    bounds = {"key": f"paulimesh/{prefix}", "range_end": f"paulimesh/{prefix}~"}
    request = {field: base64.b64encode(key.encode()).decode() for field, key in bounds.items()}

    def try_read():
        response = cluster.call_etcd(name, "kv/range", request)
        return "header" in response and response

    return wait_until(try_read, SETUP_TIMEOUT_SECONDS)


def damage_transaction_record():
    """Flip one bit in the database of n1, and return whether that has the record yet."""
    value = base64.b64decode(read_range("n1", "transaction")["kvs"][0]["value"])
    etcd_pids = [pid for pid, role in cluster.list_processes("n1").items() if role == "etcd"]
    with pause_processes(*etcd_pids), (cluster.get_data_directory("n1") / "n1-etcd/member/snap/db").open("r+b") as file:
        matches = list(re.finditer(re.escape(value[:-2]), file.read()))
        for match in matches:
            os.pwrite(file.fileno(), bytes([match[0][-1] ^ 1]), match.end() - 1)
    return bool(matches)


def count_events(name, event_name):
    return (cluster.get_data_directory(name) / f"logs/{name}-coordinator.log").read_text().count(f'"{event_name}"')


def count_other_leases():
    return count_events("n1", "lease_acquired") + count_events("n3", "lease_acquired")


def issue_token():
    return cluster.send_request("POST", "/v1/tokens", {"user": "alice"}, name="n2")[0] in (200, 201)


assert wait_until(lambda: make_raft_leader("n3"), SETUP_TIMEOUT_SECONDS, 0.5)
for name in cluster.names:
    cluster.send_signal(name, signal.SIGSTOP, "coordinator")
assert wait_until(lambda: "kvs" not in read_range("n1", "leader"), SETUP_TIMEOUT_SECONDS)
assert wait_until(damage_transaction_record, SETUP_TIMEOUT_SECONDS)
if not IS_CONTROL:
    cluster.cut_link("n2", "n3")
    cluster.cut_link("n3", "n2")
own_lease_count, other_lease_count = count_events("n2", "lease_acquired"), count_other_leases()
cluster.send_signal("n2", signal.SIGCONT, "coordinator")
assert wait_until(lambda: count_events("n2", "lease_acquired") > own_lease_count, SETUP_TIMEOUT_SECONDS)
for name in ("n1", "n3"):
    cluster.send_signal(name, signal.SIGCONT, "coordinator")
assert wait_until(lambda: count_other_leases() > other_lease_count or issue_token(), SETUP_TIMEOUT_SECONDS), (
    "the coordinator of n2 neither serves nor resigns"
)
if count_other_leases() > other_lease_count:
    cluster.heal_links()
    assert wait_until(issue_token, SETUP_TIMEOUT_SECONDS), "no coordinator serves after the link's repair"
is_stored = "kvs" in read_range("n3", "tokens/")
print("OK: an intact member has the token" if is_stored else "FAULT: only the damaged member has the token")
sys.exit(not is_stored)
