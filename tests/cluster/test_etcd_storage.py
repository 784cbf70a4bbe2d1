"""Damaged, full and slow disks of etcd members, and the versions of etcd."""

import base64
import contextlib
import json
import random
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster_jobs import make_chain_job
from local_cluster import run_binary, wait_until
from stored_cluster import WORKER_COUNT, load_fixture, read_records

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/0.2.0"


def encode_base64(data):
    return base64.b64encode(data).decode()


def flip_last_bit(data, pattern):
    """Change the last byte of every match. The database also has outdated copies of its pages."""
    damaged, count = re.subn(pattern, lambda match: match[0][:-1] + bytes([match[0][-1] ^ 1]), data)
    assert count > 0
    return damaged


DAMAGES = {
    "result_name": ("snap/db", lambda data: flip_last_bit(data, rb'"name":"[0-9a-f-]+-result-[0-9a-f]+(?=\.etcd")')),
    "job_key": ("snap/db", lambda data: flip_last_bit(data, rb"paulimesh/finished/[0-9a-f]")),
    "store_id": ("snap/db", lambda data: flip_last_bit(data, rb'"store_id":"[0-9a-f]')),
    "blob": ("snap/db", lambda data: flip_last_bit(data, rb"(?s)\x28\xb5\x2f\xfd.{30}")),
    "pages": ("snap/db", lambda data: data[:8192] + bytes(len(data) - 8192)),
    "log": ("wal/*.wal", lambda data: flip_last_bit(data, rb'"user":"a')),
}


def damage_member(cluster, name, damage):
    pattern, change_data = DAMAGES[damage]
    (path,) = (cluster.directory / name / "member").glob(pattern)
    path.write_bytes(change_data(path.read_bytes()))


def assert_members_agree(cluster):
    request = {"key": encode_base64(b"paulimesh/"), "range_end": encode_base64(b"paulimesh0")}
    request["revision"] = cluster.call_etcd("kv/range", request)["header"]["revision"]
    entries = [cluster.call_etcd("kv/range", request, index)["kvs"] for index in range(3)]
    assert entries[0] == entries[1] == entries[2]


def commit_databases(cluster):
    for index in range(3):  # The read waits until the member is current, and hashing commits its database.
        cluster.call_etcd("kv/range", {"key": encode_base64(b"absent")}, index)
        for _ in range(2):  # etcd 3.4 serves the first record of a commit from its read buffer until the next commit.
            cluster.call_etcd("maintenance/hash", {}, index)


def store_result(cluster):
    job_id = cluster.submit_job(make_chain_job(repeat=2))
    result = cluster.wait_for_result(job_id)
    commit_databases(cluster)
    return job_id, result


def write_etcd_wrapper(directory, script):
    path = directory / "etcd-wrapper"
    path.write_text(f"#!/bin/sh\n{script}\n")
    path.chmod(0o755)
    return f"--etcd-program={path}"


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_member_is_replaced_after_a_full_stop(start_cluster, damage):
    cluster = start_cluster(1)
    job_id, result = store_result(cluster)
    # With equal logs the first member is the first to start.
    cluster.kill_processes(*cluster.list_names())
    damage_member(cluster, "etcd-0", damage)
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result
    assert_members_agree(cluster)
    assert cluster.read_events("leader_failed", "coordinator") == []


def test_intact_databases_pass_the_check(start_cluster):
    cluster = start_cluster(1)
    for seed in range(20):  # Enough for branch pages and overflow pages.
        cluster.submit_job(make_chain_job(seed, repeat=2))
    store_result(cluster)
    cluster.kill_processes(*cluster.list_names())
    assert "etcd_disk_damaged" not in cluster.start_processes().stderr


def test_records_without_checksums_are_decided_by_majority(start_cluster):
    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, FIXTURE_DIRECTORY)
    key = f"paulimesh/finished/{job_ids['kept']}"
    wait_until(lambda: "record_checksum" in read_records(cluster)[key], "the leader adds the checksum")
    cluster.kill_processes(*cluster.list_names("coordinator"))
    record = json.loads((FIXTURE_DIRECTORY / "etcd.json").read_text())[key].encode()
    cluster.call_etcd("kv/put", {"key": encode_base64(key.encode()), "value": encode_base64(record)})
    commit_databases(cluster)
    cluster.kill_processes(*cluster.list_names())
    path = cluster.directory / "etcd-0/member/snap/db"
    data = path.read_bytes()
    assert record in data
    path.write_bytes(data.replace(record, flip_last_bit(record, rb"-result-[0-9a-f]")))
    assert "etcd_disk_damaged" not in cluster.start_processes().stderr
    for name in ("archived", "kept", "refused"):
        result = cluster.wait_for_result(job_ids[name], exit_code=3 if name == "refused" else 0)
        assert result == json.loads((FIXTURE_DIRECTORY / f"results/{name}.json").read_text())
    assert_members_agree(cluster)


def test_checksums_are_added_after_a_conflicting_write(start_cluster):
    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, FIXTURE_DIRECTORY)
    records = json.loads((FIXTURE_DIRECTORY / "etcd.json").read_text())
    key, conflicting_key = (f"paulimesh/finished/{job_ids[name]}" for name in ("kept", "refused"))
    has_scrubbed = threading.Event()

    def put_record(key):
        cluster.call_etcd("kv/put", {"key": encode_base64(key.encode()), "value": encode_base64(records[key].encode())})

    def write_conflicts():
        while not has_scrubbed.is_set():
            with contextlib.suppress(OSError):
                put_record(conflicting_key)

    def count_scrubs():
        return len(cluster.read_events("records_scrubbed", "coordinator"))

    cluster.kill_processes(*cluster.list_names("coordinator"))
    put_record(key)
    scrub_count = count_scrubs()
    with ThreadPoolExecutor(4) as executor:
        for _ in range(4):
            executor.submit(write_conflicts)
        try:
            cluster.start_processes()
            wait_until(lambda: count_scrubs() > scrub_count, "the new leader has scrubbed the records")
        finally:
            has_scrubbed.set()
    wait_until(lambda: "record_checksum" in read_records(cluster)[key], "the leader adds the checksum")


def test_record_damaged_on_all_members_loses_no_file_and_no_other_job(start_cluster):
    cluster = start_cluster(2)
    other_job_id, other_result = store_result(cluster)
    job_id = cluster.submit_job(make_chain_job(repeat=2, checkpoint={"keep_operator": True}))
    result = cluster.wait_for_result(job_id)
    terms = cluster.run_json_command("export", job_id)
    key = f"paulimesh/finished/{job_id}"
    record = read_records(cluster)[key].encode()

    def restart_with_record(value):
        cluster.stop_processes()
        cluster.start_processes()
        cluster.call_etcd("kv/put", {"key": encode_base64(key.encode()), "value": encode_base64(value)})
        cluster.kill_processes(*cluster.list_names("coordinator"))
        cluster.start_processes()

    restart_with_record(flip_last_bit(record, rb"-result-[0-9a-f]"))
    assert cluster.get_status(job_id)["error"]["code"] == "record_damaged"
    assert "damaged" in cluster.run_command("resume", job_id, exit_code=1).stderr
    assert cluster.wait_for_result(other_job_id) == other_result
    store_result(cluster)
    restart_with_record(record)
    assert cluster.wait_for_result(job_id) == result
    assert cluster.run_json_command("export", job_id) == terms


@pytest.mark.parametrize("has_leader", [True, False])
def test_space_is_reclaimed_after_the_quota_alarm(start_cluster, tmp_path, has_leader):
    cluster = start_cluster(1, write_etcd_wrapper(tmp_path, 'exec etcd "$@" --quota-backend-bytes=4000000'))
    if not has_leader:
        cluster.kill_processes(*cluster.list_names("coordinator"))

    def is_write_refused():
        try:
            cluster.call_etcd("kv/put", {"key": encode_base64(b"history"), "value": encode_base64(bytes(200_000))})
        except OSError as error:
            return b"space exceeded" in error.read()
        return False

    wait_until(is_write_refused, "etcd reaches its quota")
    cluster.start_processes()
    assert cluster.wait_for_result(cluster.submit_job(make_chain_job(repeat=2)))["state"] == "succeeded"
    assert "alarms" not in cluster.call_etcd("maintenance/alarm", {"action": "GET"})


def test_write_that_etcd_never_accepts_blocks_no_later_one(start_cluster, tmp_path):
    cluster = start_cluster(1, write_etcd_wrapper(tmp_path, 'exec etcd "$@" --max-request-bytes=30000'))
    leader_index = cluster.list_names("coordinator").index(cluster.get_leader())
    generator = random.Random(0)
    gates = [{"pauli": "X0", "angle": generator.random()} for _ in range(10_000)]
    job = {**make_chain_job(), "circuit": {"gates": gates}}
    response = cluster.api.send_until_response_contains("request is too large", leader_index, "POST", "/v1/jobs", job)
    assert response.status == 503
    assert "request is too large" in json.dumps(response.body)
    assert cluster.wait_for_result(cluster.submit_job(make_chain_job(repeat=2)))["state"] == "succeeded"


def test_large_writes_advance_the_log_in_proportion_to_their_size(start_cluster):
    """etcd truncates its log by the number of entries."""
    cluster = start_cluster(1)
    cluster.kill_processes("worker-0")
    generator = random.Random(0)
    first_index = int(cluster.call_etcd("maintenance/status", {})["raftIndex"])
    gates = [{"pauli": "X0", "angle": generator.random()} for _ in range(36_000)]
    job = {"qubits": 1, "circuit": {"gates": gates}, "observable": [{"pauli": "Z0", "coefficient": 1.0}]}
    for _ in range(10):
        cluster.submit_job({**job, "initial_states": ["0"], "truncation": {"cutoff": 1e-3}})
    records = read_records(cluster)
    byte_count = sum(len(base64.b64decode(value)) for key, value in records.items() if "/blobs/" in key)
    entry_count = int(cluster.call_etcd("maintenance/status", {})["raftIndex"]) - first_index
    assert byte_count > 3_000_000
    assert entry_count >= (byte_count - 1_500_000) / 32768


@contextlib.contextmanager
def delay_syncs(pids, delay):
    command = [
        "strace",
        "-f",
        "-o/dev/null",
        "-etrace=fsync,fdatasync",
        f"-einject=fsync,fdatasync:delay_enter={delay}",
    ]
    with contextlib.ExitStack() as stack:
        for pid in pids:
            # etcd waits for its tracer at each system call, so that needs a scheduler autogroup of its own too.
            tracer = stack.enter_context(
                subprocess.Popen([*command, f"-p{pid}"], stderr=subprocess.PIPE, text=True, start_new_session=True)
            )
            stack.callback(tracer.terminate)
            if "attached" not in (message := tracer.stderr.readline()):
                pytest.skip(f"strace may not attach to etcd: {message}")
        yield


@pytest.mark.large
@pytest.mark.realtime
def test_slow_syncs_keep_the_leader_and_report_no_lost_quorum(start_cluster, request):
    cluster = start_cluster(1)
    major, minor = map(int, cluster.call_etcd("maintenance/status", {})["version"].split(".")[:2])
    request.applymarker(pytest.mark.xfail((major, minor) >= (3, 5), reason="bug 150", strict=False))
    leader_index = cluster.list_names("coordinator").index(cluster.get_leader())
    term_count = len(cluster.read_events("leader_elected", "coordinator"))
    with delay_syncs(cluster.list_live_pids(cluster.list_names("etcd")), "1200ms"):
        responses = []

        def submit_until_three_succeed():
            target = f"/v1/jobs?request_id={len(responses)}"
            responses.append(cluster.api.send_once(leader_index, "POST", target, make_chain_job(repeat=2), 60))
            return [response.status for response in responses[-3:]] == [201] * 3

        wait_until(submit_until_three_succeed, "three submissions in a row succeed")
        job_id = cluster.submit_job(make_chain_job(repeat=2))
        assert cluster.wait_for_result(job_id)["state"] == "succeeded"
    assert [response for response in responses if "quorum" in json.dumps(response.body)] == []
    assert len(cluster.read_events("leader_elected", "coordinator")) == term_count


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.4.21", "3.5.0", "3.5.5", "3.6.0", "3.7.0", "4.0.0"])
def test_old_or_untested_etcd_is_refused_with_the_remedy(tmp_path, version):
    option = write_etcd_wrapper(tmp_path, f"echo etcd Version: {version}")
    message = run_binary("cluster", "up", "--directory", tmp_path / "cluster", option, exit_code=1).stderr
    assert f"is etcd {version}. A cluster needs etcd 3.4 from 3.4.22, or 3.5 from 3.5.6" in message
