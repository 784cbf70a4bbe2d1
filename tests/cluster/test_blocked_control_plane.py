"""Coordinators and etcd members that run, but cannot write or must not lead."""

import contextlib
import http.client
import json
import os
import re
import time

import pytest
from cluster_jobs import make_chain_job
from local_cluster import wait_until
from stored_cluster import read_records
from test_etcd_storage import delay_syncs, encode_base64, store_result
from test_live_etcd_damage import find_raft_leader

LEADER_KEY = encode_base64(b"paulimesh/leader")
LEASE_SECONDS = 4


@contextlib.contextmanager
def block_log(path):
    """Replace the log by a full pipe, so that writes block as on a hung disk."""
    path.unlink()
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    try:
        os.write(descriptor, bytes(1 << 24))
        yield
    finally:
        os.close(descriptor)
        path.unlink()


def assert_job_succeeds(cluster):
    assert cluster.wait_for_result(cluster.submit_job(make_chain_job(repeat=2)))["state"] == "succeeded"


def test_blocked_logs_stop_no_daemon(start_cluster):
    cluster = start_cluster(1)
    names = cluster.list_names("coordinator") + cluster.list_names("worker")
    cluster.kill_processes(*names)
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(block_log(cluster.get_log_path(name)))
        cluster.start_processes()
        assert_job_succeeds(cluster)


@pytest.mark.large
def test_hung_raft_leader_expires_no_new_lease(start_cluster):
    """etcd fails the requests that overlap one of its elections, so this test repeats its own."""

    def try_lead_with_first_member():
        with contextlib.suppress(OSError, KeyError, ValueError):
            member_id = cluster.call_etcd("maintenance/status", {})["header"]["member_id"]
            cluster.call_etcd("maintenance/transfer-leadership", {"targetID": member_id}, find_raft_leader(cluster))
            return find_raft_leader(cluster) == 0
        return False

    def try_read_range():
        with contextlib.suppress(OSError):
            return cluster.call_etcd("kv/range", {"key": LEADER_KEY}, 1)
        return None

    def read_leader_key():
        return wait_until(try_read_range, "etcd serves a read").get("kvs", [None])[0]

    def try_revoke_lease():
        lease_id = wait_until(read_leader_key, "a coordinator leads")["lease"]
        with contextlib.suppress(OSError):
            return cluster.call_etcd("lease/revoke", {"ID": lease_id}, 1)
        return None

    cluster = start_cluster(1)
    # A new lease is first renewed through the first member.
    wait_until(try_lead_with_first_member, "etcd-0 is the Raft leader")
    with delay_syncs([cluster.get_pid("etcd-0")], "600s"):
        assert_job_succeeds(cluster)
        wait_until(try_revoke_lease, "the leader's lease is revoked")
        revision = wait_until(read_leader_key, "a coordinator leads again")["create_revision"]
        time.sleep(3 * LEASE_SECONDS)
        assert_job_succeeds(cluster)
        leader_entry = read_leader_key()
        assert leader_entry, "the new leader's lease has expired"
        assert leader_entry["create_revision"] == revision


@pytest.mark.large
def test_losers_of_an_election_revoke_their_leases(start_cluster):
    """Elections repeat until one has losers whose reads were fast, which is the condition of the revocation."""

    def count_leases(event):
        """Return the counter of each member. All count a grant, and only the Raft leader an expiry."""
        counts = []
        for url in cluster.config["etcd_endpoints"]:
            address, tls = url.removeprefix("https://"), cluster.make_daemon_tls_context()
            with contextlib.closing(http.client.HTTPSConnection(address, context=tls, timeout=60)) as connection:
                connection.request("GET", "/metrics")
                (count,) = re.findall(rf"_lease_{event}_total (\d+)", connection.getresponse().read().decode())
                counts.append(int(count))
        return counts

    def has_one_lease():
        return len(cluster.call_etcd("lease/leases", {}).get("leases", [])) == 1

    def has_election_without_expiry():
        wait_until(has_one_lease, "only the leader has a lease")
        grant_count, expiry_counts = max(count_leases("granted")), count_leases("expired")
        term_count = len(cluster.read_events("leader_elected", "coordinator"))
        try:
            (entry,) = cluster.call_etcd("kv/range", {"key": LEADER_KEY})["kvs"]
            # The coordinators' next polls all become due during the pause, so their campaigns overlap.
            with cluster.pause_processes(*cluster.list_names("coordinator")):
                cluster.call_etcd("lease/revoke", {"ID": entry["lease"]})
                later_entries = cluster.call_etcd("kv/range", {"key": LEADER_KEY}).get("kvs", [])
                time.sleep(0.5)
        except (OSError, KeyError):
            return False
        if any(later["create_revision"] == entry["create_revision"] for later in later_entries):
            return False  # The leader has moved its key to a longer lease meanwhile.
        wait_until(lambda: len(cluster.read_events("leader_elected", "coordinator")) > term_count, "a new term starts")
        wait_until(has_one_lease, "only the new leader has a lease")
        return max(count_leases("granted")) > grant_count + 1 and count_leases("expired") == expiry_counts

    cluster = start_cluster(1)
    wait_until(has_election_without_expiry, "the losers' leases end without an expiry")


def test_coordinator_of_an_earlier_release_loses_the_leader_key(start_cluster):
    cluster = start_cluster(1)
    assert json.loads(read_records(cluster)["paulimesh/cluster"])["version"] > 1
    value = encode_base64(
        json.dumps({"version": 1, "name": "earlier", "url": cluster.config["etcd_endpoints"][0]}).encode()
    )
    lease_id = cluster.call_etcd("lease/grant", {"TTL": 3600})["ID"]
    cluster.call_etcd("kv/put", {"key": LEADER_KEY, "value": value, "lease": lease_id})
    wait_until(lambda: cluster.call_etcd("lease/timetolive", {"ID": lease_id})["TTL"] == "-1", "the lease is revoked")
    assert_job_succeeds(cluster)


def test_no_coordinator_campaigns_after_a_later_release_has_led(start_cluster):
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    record = read_records(cluster)["paulimesh/cluster"]

    def put_cluster_record(text):
        cluster.call_etcd("kv/put", {"key": encode_base64(b"paulimesh/cluster"), "value": encode_base64(text.encode())})

    def names_remedy(coordinator_index):
        return "upgrade it" in json.dumps(cluster.api.send_once(coordinator_index, "GET", "/v1/jobs").body)

    put_cluster_record(json.dumps({"version": json.loads(record)["version"] + 1}))
    cluster.call_etcd("kv/deleterange", {"key": LEADER_KEY})
    wait_until(lambda: all(map(names_remedy, range(3))), "every coordinator names the remedy")
    assert "kvs" not in cluster.call_etcd("kv/range", {"key": LEADER_KEY})
    put_cluster_record(record)
    assert cluster.wait_for_result(job_id) == result
