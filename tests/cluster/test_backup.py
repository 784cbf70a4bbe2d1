"""`paulimesh backup` of a running cluster, and `paulimesh restore` into another."""

import base64
import concurrent.futures
import json
import random
import shutil
import subprocess
import threading
from pathlib import Path

import pytest
from cluster_jobs import compute_reference, distribute_job, get_binary, make_chain_job
from large_jobs import make_long_job, make_small_job
from local_cluster import (
    FILE_DAMAGES,
    TIMEOUT_SECONDS,
    ClusterClient,
    LocalCluster,
    corrupt_file,
    run_binary,
    wait_until,
)
from stored_cluster import LARGE_CAPACITY, WORKER_COUNT, export_terms, limit_capacity, load_fixture, read_records

CATALOG_NAME = "paulimesh-catalog"
SLICE_BYTES = 8 << 20
KEPT_JOB = make_chain_job(seed=1, qubit_count=5, repeat=4, checkpoint={"keep_operator": True})
FIXTURES_DIRECTORY = Path(__file__).parent / "fixtures"


def list_statuses(cluster):
    return cluster.run_json_command("jobs", "--all")["jobs"]


def list_backup_files(directory):
    return sorted(path for path in directory.iterdir() if path.name != CATALOG_NAME)


def run_job(client, job, *arguments, exit_code=0):
    job_id = client.submit_job(job, *arguments)
    client.wait_for_result(job_id, exit_code=exit_code)
    return job_id


def start_command(cluster, *arguments):
    command = [get_binary(), *arguments, "--cluster", cluster.config_path, "--timeout", str(TIMEOUT_SECONDS)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def read_job_documents(cluster, job_id):
    """Return everything that a user can read of a finished job with one operator."""
    documents = {name: cluster.fetch_document(f"/v1/jobs/{job_id}/{name}") for name in ("input", "progress")}
    return documents | {"status": cluster.get_status(job_id), "terms": export_terms(cluster, job_id)}


def test_backup_under_load_restores_equal_jobs_on_other_workers(start_cluster, tmp_path):
    # The blobs of finished jobs move from etcd to the workers while the backups read them.
    source = start_cluster(3, "--coordinator-option=--archive-threshold=4KiB")
    source.run_command("token", "issue", "owner", "--output", tmp_path / "owner")
    owner = ClusterClient(tmp_path / "owner/cluster.json")
    revoked = source.run_json_command("token", "issue", "former", "--json")
    source.run_command("token", "revoke", revoked["id"])
    kept_id = run_job(owner, distribute_job(KEPT_JOB, 3), "--tag", "paper")
    refused_job = limit_capacity(make_chain_job(seed=3, qubit_count=5, repeat=5), 120)
    refused_id = run_job(owner, refused_job, exit_code=3)
    endless_id = owner.submit_job(distribute_job(make_chain_job(qubit_count=4, repeat=1_000_000), 2))
    source.wait_for_save(endless_id)

    submitted_jobs = {}
    is_stopping = threading.Event()

    def submit_and_delete_jobs():
        for seed in range(10**6):
            job = make_chain_job(seed, qubit_count=4, repeat=3, checkpoint={"keep_operator": True})
            submitted_jobs[owner.submit_job(job)] = job
            owner.run_command("delete", run_job(owner, job))
            if is_stopping.is_set():
                return

    with concurrent.futures.ThreadPoolExecutor() as pool:
        load = pool.submit(submit_and_delete_jobs)
        try:
            while len(submitted_jobs) < 6 and not load.done():
                source.run_command("backup", tmp_path / "backup")
            confirmed_ids = list(submitted_jobs)
            source.run_command("backup", tmp_path / "backup")
        finally:
            is_stopping.set()
        load.result()
    expected_documents = {job_id: read_job_documents(source, job_id) for job_id in (kept_id, refused_id)}
    source.stop_processes()

    target = start_cluster(2)
    target.run_command("restore", tmp_path / "backup")
    assert target.get_status(endless_id)["state"] in ("queued", "running", "paused")
    target.run_command("cancel", endless_id)
    # The restored state is in etcd, and not only in the leader's memory.
    target.stop_processes()
    target.start_processes()
    assert {job_id: read_job_documents(target, job_id) for job_id in expected_documents} == expected_documents
    for job_id in confirmed_ids:
        job = submitted_jobs[job_id]
        assert target.wait_for_result(job_id)["points"] == compute_reference(job)["points"]
        local_export = run_binary("export", "-", "--quiet", input_text=json.dumps(job))
        assert export_terms(target, job_id) == sorted(json.loads(local_export.stdout)["terms"])

    listing = target.run_json_command("jobs", environment={"PAULIMESH_TOKEN": owner.config["token"]})["jobs"]
    assert [status["id"] for status in listing[-3:]] == [endless_id, refused_id, kept_id]
    assert target.api.send_request("POST", "/v1/tokens", {"user": "former", "token": revoked["token"]}).status == 409

    target.run_command("extend", kept_id, "--repeat", 6)
    target.run_command("resume", refused_id, "--partition-capacity", LARGE_CAPACITY)
    for job_id in (kept_id, refused_id):
        points = target.wait_for_result(job_id)["points"]
        assert points == compute_reference(target.fetch_document(f"/v1/jobs/{job_id}/input"))["points"]
    assert {kept_id, refused_id} <= {event["job"] for event in target.read_events("restore_started", "worker")}


def test_active_jobs_keep_their_previous_results_and_continue(start_cluster, tmp_path):
    source = start_cluster(2)
    short_id, endless_id = (run_job(source, KEPT_JOB) for _ in range(2))
    previous_terms = export_terms(source, endless_id)
    for name in source.list_names("worker"):
        source.run_command("drain", name)
    source.run_command("extend", short_id, "--repeat", 7)
    source.run_command("extend", endless_id, "--repeat", 1_000_000)
    source.run_command("backup", tmp_path / "backup")
    assert {status["state"] for status in list_statuses(source)} <= {"queued", "paused"}
    source.stop_processes()

    target = start_cluster(2)
    target.run_command("restore", tmp_path / "backup")
    assert export_terms(target, endless_id, "previous=true") == previous_terms
    previous_points = target.run_json_command("result", endless_id, "--previous")["points"]
    assert previous_points == compute_reference(KEPT_JOB)["points"]
    extended_job = {**KEPT_JOB, "circuit": {**KEPT_JOB["circuit"], "repeat": 7}}
    assert target.wait_for_result(short_id)["points"] == compute_reference(extended_job)["points"]


def test_finished_runs_of_an_active_sweep_are_not_repeated(start_cluster, tmp_path):
    job = {**KEPT_JOB, "truncation": {"cutoff": [0.1, 1e-6]}}
    source = start_cluster(2)
    # The second run is refused, and stays queued after the resumption.
    job_id = run_job(source, limit_capacity(job, 120), exit_code=3)
    for name in source.list_names("worker"):
        source.run_command("drain", name)
    source.run_command("resume", job_id, "--partition-capacity", LARGE_CAPACITY)
    source.run_command("backup", tmp_path / "backup")
    first_terms = export_terms(source, job_id, "point=0&previous=true")
    source.stop_processes()

    target = start_cluster(2)
    target.run_command("restore", tmp_path / "backup")
    assert target.wait_for_result(job_id)["points"] == compute_reference(limit_capacity(job, LARGE_CAPACITY))["points"]
    assert {event["run"] for event in target.read_events("attempt_started", "coordinator")} == {1}
    assert export_terms(target, job_id, "point=0") == first_terms


@pytest.fixture(scope="module")
def small_backup(tmp_path_factory):
    """The directory of a backup whose second job has files."""
    directory = tmp_path_factory.mktemp("small-backup")
    cluster = LocalCluster(directory / "cluster", 2)
    try:
        cluster.run_command("token", "issue", "backed-up-user")
        run_job(cluster, make_long_job(3))
        run_job(cluster, KEPT_JOB, "--request-id", "kept")
        cluster.run_command("backup", directory / "backup")
    finally:
        cluster.stop_processes()
        shutil.rmtree(cluster.directory)
    return directory / "backup"


@pytest.mark.parametrize("damage", FILE_DAMAGES)
@pytest.mark.parametrize("is_catalog", [True, False], ids=["catalog", "terms"])
def test_damaged_backup_is_refused_and_changes_nothing(shared_cluster, small_backup, tmp_path, damage, is_catalog):
    directory = shutil.copytree(small_backup, tmp_path / "backup")
    path = directory / CATALOG_NAME if is_catalog else list_backup_files(directory)[-1]
    corrupt_file(path, damage)
    job_ids = [status["id"] for status in list_statuses(shared_cluster)]
    expected_cause = "no complete backup" if is_catalog and damage == "missing" else path.name
    assert expected_cause in shared_cluster.run_command("restore", directory, exit_code=2).stderr
    assert expected_cause in run_binary("restore", directory, "--verify-only", exit_code=2).stderr
    assert [status["id"] for status in list_statuses(shared_cluster)] == job_ids
    assert "backed-up-user" not in shared_cluster.run_command("token", "list").stdout


def test_users_wrong_directories_and_malformed_requests_are_refused(shared_cluster, small_backup, tmp_path):
    environment = {"PAULIMESH_TOKEN": shared_cluster.run_command("token", "issue", "no-administrator").stdout.strip()}
    for arguments in (("backup", tmp_path / "backup"), ("restore", small_backup)):
        assert "administrator" in shared_cluster.run_command(*arguments, environment=environment, exit_code=1).stderr
    assert "another cluster" in shared_cluster.run_command("backup", small_backup, exit_code=2).stderr
    worker_directory = shared_cluster.directory / "worker-0/files"
    assert "of a worker" in shared_cluster.run_command("backup", worker_directory, exit_code=2).stderr
    shared_cluster.run_command("restore", tmp_path / "backup", exit_code=2)
    assert not (tmp_path / "backup").exists()
    assert json.loads(run_binary("restore", small_backup, "--verify-only").stdout)["job_count"] == 2

    job_id = "0" * 16
    for target, body, expected_cause in (
        ("/v1/backup", {"record_version": 1000}, "version 1000"),
        ("/v1/backup", {"tokens": [{"user": "a", "sha256": "xyz"}]}, "sha256"),
        ("/v1/backup/jobs", {"id": "../leader"}, "job id"),
        ("/v1/backup/jobs", {"id": job_id, "record": "{}"}, "invalid record"),
        (f"/v1/backup/files/name?job={job_id}&copies=2&offset=0&end=9", b"short", "truncated"),
    ):
        response = shared_cluster.api.send_request("POST", target, body)
        assert response.status == 400
        assert expected_cause in response.body["error"]["message"]


def test_failed_or_killed_backup_keeps_the_previous_one(start_cluster, tmp_path):
    cluster = start_cluster(2)
    directory = tmp_path / "backup"
    first_id = run_job(cluster, KEPT_JOB)
    first_summary = cluster.run_json_command("backup", directory)
    first_files = list_backup_files(directory)
    assert first_summary["transferred_bytes"] == sum(path.stat().st_size for path in first_files) > 0
    catalog = (directory / CATALOG_NAME).read_bytes()
    second_id = run_job(cluster, {**KEPT_JOB, "name": "second"})

    cluster.kill_processes(*cluster.list_names("worker"))
    with start_command(cluster, "backup", directory) as process:
        wait_until((directory / "_partial-file").exists, "the backup requests the second job's files")
        assert "another backup" in cluster.run_command("backup", directory, exit_code=1).stderr
        process.kill()
    failure = run_binary("backup", directory, "--cluster", cluster.config_path, "--timeout", 1, exit_code=1)
    assert f"--exclude {second_id}" in failure.stderr
    assert (directory / CATALOG_NAME).read_bytes() == catalog
    assert list_backup_files(directory) == first_files
    # The directory has the only reachable copy of the first job's operator.
    summary = cluster.run_json_command("backup", directory, "--exclude", second_id)
    assert (summary["job_count"], summary["transferred_bytes"]) == (1, 0)

    cluster.kill_processes(*cluster.list_names("coordinator"))  # A later leader may update the backup.
    cluster.start_processes()
    corrupt_file(first_files[0], "flipped_bit")
    assert cluster.run_json_command("backup", directory)["job_count"] == 2
    expected_documents = read_job_documents(cluster, first_id)
    cluster.run_command("delete", first_id)
    summary = cluster.run_json_command("restore", directory)
    assert (summary["job_count"], summary["present_job_count"]) == (2, 1)
    assert read_job_documents(cluster, first_id) == expected_documents

    (directory / "deployment.json").write_text("{}")
    cluster.run_command("delete", first_id)
    cluster.run_command("delete", second_id)
    cluster.run_command("backup", directory)
    assert list_backup_files(directory) == [directory / "deployment.json"]
    wait_until(lambda: not cluster.list_files("worker-0") + cluster.list_files("worker-1"), "the files are deleted")


def test_outdated_catalog_does_not_replace_a_later_backup(start_cluster, tmp_path):
    cluster = start_cluster(2)
    run_job(cluster, make_long_job(3))
    cluster.stop_processes()
    for name in cluster.list_names("etcd"):
        cluster.back_up_disk(name)
    cluster.start_processes()
    job_id = run_job(cluster, KEPT_JOB)
    expected_documents = read_job_documents(cluster, job_id)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.stop_processes()
    for name in cluster.list_names("etcd"):
        cluster.restore_disk(name)
    cluster.start_processes()

    wait_until(lambda: cluster.fetch_document("/v1/catalog")["is_behind"], "the workers report the missing writes")
    run_binary("backup", tmp_path / "other", "--cluster", cluster.config_path, "--timeout", 1, exit_code=1)
    assert cluster.api.send_request("POST", "/v1/catalog/accept").status == 200
    assert "the cluster has lost" in cluster.run_command("backup", tmp_path / "backup", exit_code=2).stderr
    cluster.run_command("restore", tmp_path / "backup")
    assert read_job_documents(cluster, job_id) == expected_documents


def test_first_backup_after_an_upgrade_is_not_replaced_from_earlier_records(start_cluster, tmp_path):
    """Bug 1010: the records of 0.6.0 have no catalog version, and every state seemed to include theirs."""

    def load_finished_jobs(*omitted_names):
        def remove_jobs(records):
            # The writes of an active job would create a version.
            omitted_ids = [key.rpartition("/")[2] for key in records if key.startswith("paulimesh/active/")]
            omitted_ids += [job_ids[name] for name in omitted_names]
            for key in [key for key in records if any(job_id in key for job_id in omitted_ids)]:
                del records[key]

        load_fixture(cluster, FIXTURES_DIRECTORY / "0.6.0", remove_jobs)

    cluster = start_cluster(WORKER_COUNT)
    job_ids = json.loads((FIXTURES_DIRECTORY / "0.6.0/job_ids.json").read_text())
    load_finished_jobs()
    cluster.run_command("backup", tmp_path / "backup")
    load_finished_jobs("kept")
    assert "the cluster has lost" in cluster.run_command("backup", tmp_path / "backup", exit_code=2).stderr


def test_damaged_job_stays_in_the_backup_and_blocks_no_other(start_cluster, tmp_path):
    """Bug 1009: `backup --exclude` deleted its intact files, and no command restored the other jobs."""
    cluster, directory = start_cluster(2), tmp_path / "backup"
    damaged_id, intact_id = (run_job(cluster, KEPT_JOB | {"name": name}) for name in ("damaged", "intact"))
    cluster.run_command("backup", directory)
    files = list_backup_files(directory)
    corrupt_file(min(directory.glob(f"*{damaged_id}*")), "flipped_bit")
    assert damaged_id in cluster.run_command("backup", directory, "--exclude", damaged_id, exit_code=1).stderr
    assert list_backup_files(directory) == files
    for job_id in (damaged_id, intact_id):
        cluster.run_command("delete", job_id)
    assert f"--exclude {damaged_id}" in cluster.run_command("restore", directory, exit_code=2).stderr
    cluster.run_command("restore", directory, "--exclude", damaged_id)
    assert [status["id"] for status in list_statuses(cluster)] == [intact_id]


def test_previous_result_with_more_runs_than_its_job_is_restored(start_cluster, tmp_path):
    """Bug 1011: a site map has fewer runs after an upgrade, and the restore rejected its previous operators."""
    cluster = start_cluster(2)
    job_id = run_job(cluster, KEPT_JOB | {"truncation": {"cutoff": [0.1, 1e-6]}})
    expected_terms = export_terms(cluster, job_id, "point=1")
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    cluster.run_command("extend", job_id, "--repeat", 7)
    cluster.run_command("cancel", job_id)
    cluster.kill_processes(*cluster.list_names("coordinator"))
    key = f"paulimesh/finished/{job_id}"
    record = json.loads(read_records(cluster)[key])
    record["settings"] |= {"run_count": 1, "point_count": 1}
    entry = {"key": key, "value": json.dumps(record)}
    cluster.call_etcd("kv/put", {name: base64.b64encode(text.encode()).decode() for name, text in entry.items()})
    cluster.start_processes()
    cluster.run_command("backup", tmp_path / "backup")
    target = start_cluster(2)
    target.run_command("restore", tmp_path / "backup")
    assert export_terms(target, job_id, "point=1&previous=true") == expected_terms


def test_files_of_a_failed_backup_are_deleted_before_the_next_downloads(start_cluster, tmp_path):
    """Bug 1012: they could fill the disk, so that no later backup reached their deletion."""
    cluster, directory = start_cluster(2), tmp_path / "backup"
    run_job(cluster, KEPT_JOB)
    cluster.run_command("backup", directory)
    catalog, first_files = (directory / CATALOG_NAME).read_bytes(), list_backup_files(directory)
    deleted_id = run_job(cluster, KEPT_JOB | {"name": "deleted"})
    cluster.run_command("backup", directory)
    (directory / CATALOG_NAME).write_bytes(catalog)  # As if that backup had failed before its commit.
    cluster.run_command("delete", deleted_id)
    run_job(cluster, KEPT_JOB | {"name": "unavailable"})
    cluster.kill_processes(*cluster.list_names("worker"))
    command = ("backup", directory, "--cluster", cluster.config_path, "--timeout", 1)
    wait_until(lambda: "cannot back up job" in run_binary(*command, exit_code=1).stderr, "a download fails")
    assert list_backup_files(directory) == first_files


def test_restore_leaves_another_job_with_the_same_id(start_cluster, small_backup):
    cluster = start_cluster(1)
    other_job = make_long_job(5)
    job_id = run_job(cluster, other_job, "--request-id", "kept")
    process = cluster.run_command("restore", small_backup, exit_code=1)
    assert json.loads(process.stdout)["conflicting_job_ids"] == [job_id]
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(other_job)["points"]
    assert len(list_statuses(cluster)) == 2


def test_interrupted_restore_of_a_file_with_several_slices_can_be_repeated(start_cluster, tmp_path):
    comment = base64.b64encode(random.Random(0).randbytes(5 * SLICE_BYTES // 2)).decode()
    job = make_small_job(1, {"qasm_source": f"OPENQASM 2.0; qreg q[1]; rx(0.1) q[0]; // {comment}"})
    source = start_cluster(2)
    job_id = run_job(source, job)
    expected_result = source.wait_for_result(job_id)
    assert source.run_json_command("backup", tmp_path / "backup")["file_bytes"] > 2 * SLICE_BYTES
    source.stop_processes()

    target = start_cluster(2)
    leader = target.get_leader()
    # This is the first record, sent as by an interrupted command. It follows the file's and its own header.
    path = list_backup_files(tmp_path / "backup")[0]
    contents = path.read_bytes()
    end = 32 + int.from_bytes(contents[8:16], "little")
    first_slice = contents[8:16] + contents[32:end]
    slice_target = f"/v1/backup/files/{path.name}?job={job_id}&copies=2&offset=0&end={end}"
    response = target.api.send_request("POST", slice_target, first_slice)
    assert response.body == {"next_offset": end}
    assert list_statuses(target) == []
    target.run_command("restore", tmp_path / "backup")
    assert target.fetch_document(f"/v1/jobs/{job_id}/input") == job

    target.run_command("delete", job_id)
    assert target.api.send_request("POST", slice_target, first_slice).status == 200
    target.kill_processes(leader)
    target.run_command("restore", tmp_path / "backup")
    assert target.run_json_command("restore", tmp_path / "backup")["present_job_count"] == 1
    target.kill_processes("worker-0")
    assert target.fetch_document(f"/v1/jobs/{job_id}/input") == job
    assert target.wait_for_result(job_id) == expected_result


def test_jobs_of_the_first_release_survive_a_backup(start_cluster, tmp_path):
    directory = FIXTURES_DIRECTORY / "0.2.0"
    source = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(source, directory)
    source.run_command("backup", tmp_path / "backup")
    finished_ids = [job_ids[name] for name in ("kept", "refused")]
    expected_documents = [read_job_documents(source, job_id) for job_id in finished_ids]
    source.stop_processes()
    target = start_cluster(1)
    target.run_command("restore", tmp_path / "backup")
    assert [read_job_documents(target, job_id) for job_id in finished_ids] == expected_documents
    points = target.wait_for_result(job_ids["gradient"])["points"]
    assert points == compute_reference(target.fetch_document(f"/v1/jobs/{job_ids['gradient']}/input"))["points"]
