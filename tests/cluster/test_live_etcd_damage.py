"""Damage to the databases of running etcd members."""

import base64
import concurrent.futures
import contextlib
import json
import os
import re
from http.client import HTTPSConnection

import pytest
from cluster_jobs import make_chain_job
from local_cluster import wait_until
from test_etcd_storage import (
    assert_members_agree,
    commit_databases,
    encode_base64,
    flip_last_bit,
    store_result,
    write_etcd_wrapper,
)

RESULT_NAME = rb'"name":"[0-9a-f-]+-result-[0-9a-f]+(?=\.etcd")'
JOB_KEY = rb"paulimesh/finished/[0-9a-f]"
# Ends at the sixth of eight big-endian bytes, so a flip raises the revision by 65,536.
COMPACTION_REVISION = b"finishedCompactRev" + bytes(6)


def try_flip_bits(cluster, member_index, pattern):
    """Change the last byte of every match in place, since etcd has mapped the file. Return whether there was one.

    The member is paused from the search until the write, in which it could move the record and reuse its page.
    """
    name = f"etcd-{member_index}"
    with cluster.pause_processes(name), (cluster.directory / name / "member/snap/db").open("r+b") as file:
        matches = list(re.finditer(pattern, file.read()))
        for match in matches:
            os.pwrite(file.fileno(), bytes([match[0][-1] ^ 1]), match.end() - 1)
    return bool(matches)


def flip_bits(cluster, member_index, pattern):
    assert try_flip_bits(cluster, member_index, pattern)


def flip_key_bits(cluster, request, byte_index):
    """Rename the keys in the range of `request` on all members."""
    for entry in cluster.call_etcd("kv/range", request)["kvs"]:
        damaged_key = bytearray(base64.b64decode(entry["key"]))
        damaged_key[byte_index] ^= 1
        cluster.call_etcd("kv/put", {"key": encode_base64(damaged_key), "value": entry["value"]})
        cluster.call_etcd("kv/deleterange", {"key": entry["key"]})


def find_raft_leader(cluster, member_indices=(0, 1, 2)):
    def list_leader_indices():
        statuses = {index: cluster.call_etcd("maintenance/status", {}, index) for index in member_indices}
        leader_id = statuses[member_indices[0]].get("leader")
        return [index for index, status in statuses.items() if status["header"]["member_id"] == leader_id]

    return wait_until(list_leader_indices, "etcd has a leader")[0]


def compact_raft_log(cluster, entry_count=5440):
    """Append more than the 5,000 entries that etcd keeps, so that a new member receives the leader's database."""
    address = cluster.config["etcd_endpoints"][0].removeprefix("https://")

    def append_entries(count):
        with contextlib.closing(HTTPSConnection(address, context=cluster.make_daemon_tls_context())) as connection:
            for _ in range(count):
                connection.request("POST", "/v3/kv/deleterange", json.dumps({"key": encode_base64(b"absent")}).encode())
                connection.getresponse().read()

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(append_entries, [entry_count // 16] * 16))


def restart_member(cluster, member_index):
    cluster.kill_processes(f"etcd-{member_index}")
    return cluster.start_processes().stderr


@pytest.mark.large
@pytest.mark.parametrize("pattern", [RESULT_NAME, JOB_KEY], ids=["value", "key"])
def test_rolling_restart_does_not_spread_the_raft_leaders_damage(start_cluster, tmp_path, pattern):
    cluster = start_cluster(1, write_etcd_wrapper(tmp_path, 'exec etcd "$@" --snapshot-count=200'))
    job_id, result = store_result(cluster)
    compact_raft_log(cluster)
    leader_index = find_raft_leader(cluster)
    flip_bits(cluster, leader_index, pattern)
    for offset in (1, 2, 3):
        restart_member(cluster, (leader_index + offset) % 3)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result
    assert_members_agree(cluster)


def test_only_intact_copy_is_saved_before_its_disk_is_erased(start_cluster):
    cluster = start_cluster(1)
    wait_until(lambda: cluster.read_events("records_scrubbed", "coordinator"), "the leader's first scrub ends")
    job_id, result = store_result(cluster)
    cluster.kill_processes("etcd-2")
    for member_index in (0, 1):
        flip_bits(cluster, member_index, RESULT_NAME)
    assert "record_repaired" in restart_member(cluster, 2)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result


def test_leader_repairs_a_record_that_two_members_have_damaged(start_cluster):
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    for member_index in (0, 1):
        flip_bits(cluster, member_index, RESULT_NAME)
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result
    assert_members_agree(cluster)


@pytest.mark.large
def test_damaged_key_that_reaches_a_lagging_member_is_restored(start_cluster, tmp_path):
    cluster = start_cluster(1, write_etcd_wrapper(tmp_path, 'exec etcd "$@" --snapshot-count=200'))
    job_id, result = store_result(cluster)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    lagging_index = 2 if find_raft_leader(cluster) == 1 else 1
    with cluster.pause_processes(f"etcd-{lagging_index}"):
        compact_raft_log(cluster, entry_count=12_000)  # The paused member's socket buffers some of them.
        flip_bits(cluster, find_raft_leader(cluster, (0, 3 - lagging_index)), JOB_KEY)
    request = {"key": encode_base64(f"paulimesh/finished/{job_id}".encode()), "serializable": True}
    wait_until(lambda: "kvs" not in cluster.call_etcd("kv/range", request, lagging_index), "the snapshot arrives")
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result


@pytest.mark.parametrize(("prefix", "byte_index"), [("finished", 0), ("finished", -1), ("blobs", -9)])
def test_key_that_all_members_have_damaged_is_restored(start_cluster, prefix, byte_index):
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    key, range_end = (encode_base64(f"paulimesh/{prefix}{suffix}".encode()) for suffix in "/0")
    flip_key_bits(cluster, {"key": key, "range_end": range_end}, byte_index)
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result
    assert [job["id"] for job in cluster.run_json_command("jobs", "--all")["jobs"]] == [job_id]


def test_damaged_cluster_key_keeps_the_store_id(start_cluster):
    def read_store_id():
        (entry,) = cluster.call_etcd("kv/range", request)["kvs"]
        return json.loads(base64.b64decode(entry["value"]))["store_id"]

    request = {"key": encode_base64(b"paulimesh/cluster")}
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    expected_id = read_store_id()
    flip_key_bits(cluster, request, -3)
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result
    assert read_store_id() == expected_id


FENCING_DAMAGES = {
    "leader_syntax": (rb'\{(?="name":"coordinator-)', [[0], [1], [2]]),
    "leader_host": (rb'"url":"https://127.0.0.1:', [[0], [1], [2]]),
    "leader_on_all_members": (rb'\{(?="name":"coordinator-)', [[0, 1, 2]]),
    "transaction_id": (rb'\{"id":"\d+\.\d', [[0], [1], [2]]),
}


@pytest.mark.large
@pytest.mark.parametrize("damage", FENCING_DAMAGES)
def test_damaged_fencing_key_stops_no_job_and_is_repaired(start_cluster, damage):
    def is_repaired():
        cluster.start_processes()
        with contextlib.suppress(AssertionError, OSError):
            assert_members_agree(cluster)
            return True
        return False

    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    pattern, rounds = FENCING_DAMAGES[damage]
    for member_indices in rounds:
        commit_databases(cluster)
        for member_index in member_indices:
            flip_bits(cluster, member_index, pattern)
        assert cluster.wait_for_result(cluster.submit_job(make_chain_job(repeat=2)))["state"] == "succeeded"
        wait_until(is_repaired, "the members agree again")
        # A leader removes one member in ten minutes.
        cluster.kill_processes(*cluster.list_names("coordinator"))
        cluster.start_processes()
        assert cluster.wait_for_result(job_id) == result


@pytest.mark.large
def test_majority_that_skips_writes_does_not_outvote_the_complete_member(start_cluster):
    """Every transaction compares the creation revision of the leader's key, which no checksum covers."""

    def is_repaired():
        cluster.start_processes()
        with contextlib.suppress(AssertionError, OSError):
            assert_members_agree(cluster)
            return True
        return False

    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    complete_member_id = cluster.call_etcd("maintenance/status", {}, 2)["header"]["member_id"]
    with cluster.pause_processes(*cluster.list_names("coordinator")):
        for member_index in (0, 1):
            flip_bits(cluster, member_index, rb"(?s)paulimesh/leader\x10.")
    cluster.api.send_once(0, "POST", "/v1/tokens", {"user": "ada"}, 5)
    wait_until(is_repaired, "the members agree again")
    assert cluster.call_etcd("maintenance/status", {}, 2)["header"]["member_id"] == complete_member_id
    assert cluster.wait_for_result(job_id) == result


@pytest.mark.large
def test_learner_whose_log_gives_other_records_receives_the_database(start_cluster):
    """A condition fails on both voters and holds when the log is replayed, as after a forced start of 0.3.0."""
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    key = encode_base64(b"condition")
    cluster.call_etcd("kv/put", {"key": key, "value": encode_base64(b'"original-0"')})
    commit_databases(cluster)
    cluster.kill_processes("etcd-2", *cluster.list_names("coordinator"))
    cluster.erase_disk("etcd-2")
    request = {"key": key, "serializable": True}

    def try_damage_value(member_index):
        # A concurrent commit may move the page while the file is searched, or before the bit flips.
        try_flip_bits(cluster, member_index, rb"original-0")
        value = cluster.call_etcd("kv/range", request, member_index)["kvs"][0]["value"]
        return base64.b64decode(value) == b'"original-1"'

    wait_until(lambda: try_damage_value(0), "etcd-0 serves the damaged value")
    wait_until(lambda: try_damage_value(1), "etcd-1 serves the damaged value")
    comparison = {"key": key, "target": "VALUE", "value": encode_base64(b'"original-0"')}
    transaction = {"compare": [comparison], "success": [{"request_delete_range": {"key": key}}]}

    def try_transaction():
        with contextlib.suppress(OSError):  # The killed member may have been the Raft leader.
            return cluster.call_etcd("kv/txn", transaction)
        return None

    assert not wait_until(try_transaction, "etcd has a leader").get("succeeded")
    assert "records differ" in cluster.start_processes().stderr
    assert_members_agree(cluster)
    assert cluster.wait_for_result(job_id) == result


def compact_history(cluster):
    def try_compaction():
        with contextlib.suppress(OSError):  # An election fails the request.
            key = encode_base64(b"compacted")
            revision = cluster.call_etcd("kv/put", {"key": key, "value": encode_base64(b"0")})["header"]["revision"]
            return cluster.call_etcd("kv/compaction", {"revision": revision, "physical": True})
        return None

    def has_finished_compaction():
        commit_databases(cluster)
        return all(COMPACTION_REVISION in path.read_bytes() for path in cluster.directory.glob("etcd-?/member/snap/db"))

    wait_until(try_compaction, "etcd compacts its history")
    wait_until(has_finished_compaction, "all members have stored the compaction")


def test_damaged_compaction_revision_fails_the_disk_check(start_cluster):
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    compact_history(cluster)
    cluster.kill_processes("etcd-0")
    flip_bits(cluster, 0, COMPACTION_REVISION)
    assert "exceeds scheduledCompactRev" in cluster.start_processes().stderr
    assert cluster.wait_for_result(job_id) == result
    assert_members_agree(cluster)


@pytest.mark.large
def test_member_with_an_excess_revision_is_replaced(start_cluster, tmp_path):
    """The database is replaced after the disk check, as by a snapshot of a damaged Raft leader."""

    def is_replaced():
        cluster.start_processes()
        with contextlib.suppress(OSError):
            return cluster.call_etcd("maintenance/status", {})["header"]["member_id"] != member_id
        return False

    damaged_path = tmp_path / "damaged-db"
    script = f"""
        if [ "$1" = --name=etcd-0 ] && [ -e {damaged_path} ]; then
            cp {damaged_path} "${{2#--data-dir=}}/member/snap/db"
            rm {damaged_path}
        fi
        exec etcd "$@"
    """
    cluster = start_cluster(1, write_etcd_wrapper(tmp_path, script))
    job_id, result = store_result(cluster)
    member_id = cluster.call_etcd("maintenance/status", {})["header"]["member_id"]
    compact_history(cluster)
    cluster.kill_processes("etcd-0")
    database = (cluster.directory / "etcd-0/member/snap/db").read_bytes()
    damaged_path.write_bytes(flip_last_bit(database, COMPACTION_REVISION))
    cluster.start_processes()
    cluster.kill_processes(*cluster.list_names("coordinator"))  # New ones read the leader key from the first member.
    wait_until(is_replaced, "etcd-0 has a new identity")
    assert cluster.wait_for_result(job_id) == result
    assert_members_agree(cluster)


@pytest.mark.large
def test_learner_with_an_excess_revision_joins_again(start_cluster, tmp_path):
    cluster = start_cluster(1, write_etcd_wrapper(tmp_path, 'exec etcd "$@" --snapshot-count=200'))
    job_id, result = store_result(cluster)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    compact_history(cluster)
    compact_raft_log(cluster)
    leader_index = find_raft_leader(cluster)
    learner_name = f"etcd-{(leader_index + 1) % 3}"
    cluster.kill_processes(learner_name)
    cluster.erase_disk(learner_name)
    flip_bits(cluster, leader_index, COMPACTION_REVISION)
    cluster.start_processes("--timeout", 330)  # The second try appends 15,200 log entries.
    assert cluster.wait_for_result(job_id) == result
    assert_members_agree(cluster)
