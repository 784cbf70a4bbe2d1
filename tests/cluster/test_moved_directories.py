"""Confirmed writes survive a copy or a move of the data beside running daemons."""

import contextlib
import json
import os
import shutil
import subprocess

import pytest
from cluster_jobs import get_binary, make_chain_job
from local_cluster import LocalCluster, kill_pids, run_binary, wait_until
from stored_cluster import export_terms
from test_deployment import Deployment

KEPT_JOB = make_chain_job(qubit_count=5, repeat=4, checkpoint={"keep_operator": True})


def copy_directory(source, destination):
    subprocess.run(["cp", "-a", source, destination], check=False)  # A daemon may rename a file meanwhile.


def list_open_paths(pid):
    return subprocess.run(["ls", "-l", f"/proc/{pid}/fd"], capture_output=True, text=True, check=False).stdout


def list_retention_directories(cluster):
    return list(cluster.directory.parent.glob("*.retained-*"))


def copy_running_cluster(cluster, destination):
    copy_directory(cluster.directory, destination)
    wait_until(
        lambda: len(list(cluster.directory.parent.glob("*.retained-*/etcd-*/member/snap/db"))) == 3,
        "the coordinators have linked the databases",
    )


def move_with_job_in_between(cluster, leaves_link=False):
    """Copy and delete the directory, as `mv` does. Return the id and the terms of a job that ends between the two."""
    previous_directory, new_directory = cluster.directory, cluster.directory.with_name("moved")
    pid = cluster.get_processes()["coordinator-0"]["pid"]
    wait_until(lambda: list_open_paths(pid).count("/snap/db") == 3, "the coordinator has opened the databases")
    copy_directory(previous_directory, new_directory)
    job_id = cluster.submit_job(KEPT_JOB)
    cluster.wait_for_result(job_id)
    terms = export_terms(cluster, job_id)
    # Paused workers do not create the path again before the link.
    with cluster.pause_processes(*cluster.list_names("worker")) if leaves_link else contextlib.nullcontext():
        # etcd may add a file meanwhile.
        wait_until(
            lambda: (
                shutil.rmtree(previous_directory, ignore_errors=True)
                or not (leaves_link and previous_directory.exists())
            ),
            "the directory is deleted",
        )
        if leaves_link:
            previous_directory.symlink_to(new_directory)
    cluster.directory, cluster.config_path = new_directory, new_directory / "cluster.json"
    return job_id, terms


@pytest.mark.parametrize(("stops_first", "leaves_link"), [(False, False), (True, False), (False, True)])
def test_local_cluster_keeps_a_job_that_ends_during_its_move(start_cluster, stops_first, leaves_link):
    """Bug 509."""
    cluster = start_cluster(2)
    job_id, expected_terms = move_with_job_in_between(cluster, leaves_link)
    if stops_first:
        cluster.stop_processes()
    cluster.start_processes()
    assert export_terms(cluster, job_id) == expected_terms


def test_job_that_ends_during_a_move_survives_a_crash_before_the_restart(start_cluster):
    """Bug 509."""
    cluster = start_cluster(2)
    previous_directory, new_directory = cluster.directory, cluster.directory.with_name("moved")
    copy_running_cluster(cluster, new_directory)
    job_id, expected_terms = run_job_until_retained(cluster)
    with cluster.pause_processes(*cluster.list_names()):  # No daemon may react to the deletion.
        shutil.rmtree(previous_directory)
        cluster.directory, cluster.config_path = new_directory, new_directory / "cluster.json"
        kill_pids([entry["pid"] for entry in cluster.get_processes().values()])
    (retention_directory,) = list_retention_directories(cluster)
    assert f"{retention_directory} has the last writes" in cluster.start_processes().stderr
    shutil.rmtree(retention_directory)
    assert export_terms(cluster, job_id) == expected_terms
    assert job_id in [status["id"] for status in cluster.run_json_command("jobs", "--all")["jobs"]]
    assert list_retention_directories(cluster) == []


@pytest.mark.parametrize("starts_older_copy", [False, True])
@pytest.mark.parametrize("kills_daemons", [False, True])
def test_older_copy_takes_no_writes_from_a_moved_cluster(start_cluster, starts_older_copy, kills_daemons):
    """Bug 1600."""

    def select_directory(directory):
        cluster.directory, cluster.config_path = directory, directory / "cluster.json"

    cluster = start_cluster(2)
    previous_directory = cluster.directory
    older_directory, new_directory = (previous_directory.with_name(name) for name in ("older", "moved"))
    copy_running_cluster(cluster, older_directory)
    earlier_id = run_small_job(cluster, 2)
    copy_running_cluster(cluster, new_directory)
    job_id, expected_terms = run_job_until_retained(cluster)
    with cluster.pause_processes(*cluster.list_names()):
        shutil.rmtree(previous_directory)
        select_directory(older_directory)
        if kills_daemons:
            kill_pids([entry["pid"] for entry in cluster.get_processes().values()])
    if starts_older_copy:
        cluster.start_processes()
    cluster.stop_processes()
    shutil.rmtree(older_directory)
    select_directory(new_directory)
    cluster.start_processes()
    assert list_job_ids(cluster) == {earlier_id, job_id}
    assert export_terms(cluster, job_id) == expected_terms


@pytest.mark.xfail(strict=True, reason="bug 509: no hard link leads out of the moved tree")
def test_job_that_ends_during_a_move_of_the_parent_directory_survives_a_crash(start_cluster):
    cluster = start_cluster(2)
    previous_directory, new_directory = cluster.directory, cluster.directory.with_name("moved")
    copy_running_cluster(cluster, new_directory)
    job_id = run_small_job(cluster, 2)
    cluster.kill_processes(*cluster.list_names())
    for path in (previous_directory, *list_retention_directories(cluster)):
        shutil.rmtree(path)
    cluster.directory, cluster.config_path = new_directory, new_directory / "cluster.json"
    cluster.start_processes()
    assert job_id in list_job_ids(cluster)


def run_small_job(cluster, repeat):
    job_id = cluster.submit_job(make_chain_job(qubit_count=5, repeat=repeat))
    cluster.wait_for_result(job_id)
    return job_id


def list_job_ids(cluster):
    return {status["id"] for status in cluster.run_json_command("jobs", "--all")["jobs"]}


def run_job_until_retained(cluster):
    """Return the id and the terms of a job with a kept operator, once the retention directory has its files."""
    job_id = cluster.submit_job(KEPT_JOB)
    cluster.wait_for_result(job_id)
    names = {file["name"] for manifest in cluster.read_manifests() for file in manifest["files"]}
    wait_until(
        lambda: names <= {path.name for path in cluster.directory.parent.glob("*.retained-*/worker-*/files/*")},
        "the coordinators have linked the operator's files",
    )
    return job_id, export_terms(cluster, job_id)


@contextlib.contextmanager
def replace_directory_by_copy(cluster, killed_roles=("etcd", "coordinator", "worker")):
    """Copy the running cluster's directory. After the block, delete it and rename the copy to its path."""
    copy_path = cluster.directory.with_name("copy")
    copy_running_cluster(cluster, copy_path)
    yield
    cluster.kill_processes(*(name for role in killed_roles for name in cluster.list_names(role)))
    shutil.rmtree(cluster.directory)
    copy_path.rename(cluster.directory)


@pytest.mark.parametrize("killed_roles", [("etcd", "worker"), ("etcd", "coordinator", "worker")])
def test_move_that_ends_at_the_same_path_keeps_later_jobs(start_cluster, killed_roles):
    """Bug 1223."""
    cluster = start_cluster(2)
    earlier_id = run_small_job(cluster, 2)
    with replace_directory_by_copy(cluster, killed_roles):
        later_id, expected_terms = run_job_until_retained(cluster)
    cluster.start_processes()
    assert export_terms(cluster, later_id) == expected_terms
    assert list_job_ids(cluster) == {earlier_id, later_id}
    assert list_retention_directories(cluster) == []


def test_backup_of_an_earlier_start_imports_the_files_of_later_jobs(start_cluster):
    """Bug 1341."""
    cluster = start_cluster(2)
    backup_path = cluster.directory.with_name("backup")
    cluster.stop_processes()
    copy_directory(cluster.directory, backup_path)
    cluster.start_processes()
    job_id = cluster.submit_job(KEPT_JOB)
    cluster.wait_for_result(job_id)
    expected_terms = export_terms(cluster, job_id)
    for path in cluster.directory.glob("worker-*/files/[!_]*"):
        os.utime(path, (path.stat().st_mtime - 3600,) * 2)
    cluster.start_processes()
    copy_running_cluster(cluster, cluster.directory.with_name("copy"))
    run_job_until_retained(cluster)
    cluster.kill_processes(*cluster.list_names())
    shutil.rmtree(cluster.directory)
    backup_path.rename(cluster.directory)
    cluster.start_processes()
    assert export_terms(cluster, job_id) == expected_terms


def test_snapshot_of_a_running_cluster_restores_a_deleted_job(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(KEPT_JOB)
    cluster.wait_for_result(job_id)
    expected_terms = export_terms(cluster, job_id)
    with replace_directory_by_copy(cluster):
        cluster.run_command("delete", job_id)
    cluster.start_processes()
    assert export_terms(cluster, job_id) == expected_terms


@pytest.mark.parametrize("keeps_later_writes", [False, True])
def test_start_discards_neither_a_restored_job_nor_a_later_one(start_cluster, keeps_later_writes):
    cluster = start_cluster(2)
    deleted_id = run_small_job(cluster, 2)
    with replace_directory_by_copy(cluster):
        later_id = run_small_job(cluster, 3)
        cluster.run_command("delete", deleted_id)
    cluster.stop_processes()
    (retention_directory,) = list_retention_directories(cluster)
    assert f"To give them up, delete {retention_directory}" in cluster.start_processes(exit_code=2).stderr
    for path in list(cluster.directory.glob("etcd-*/member")) if keeps_later_writes else [retention_directory]:
        shutil.rmtree(path)
    cluster.start_processes()
    assert list_job_ids(cluster) == {later_id if keeps_later_writes else deleted_id}


def test_restored_copy_revives_no_revoked_token(start_cluster):
    """Bug 1541."""
    cluster = start_cluster(1)
    job_id = run_small_job(cluster, 2)
    cluster.run_command("token", "issue", "alice", "--output", cluster.directory.with_name("alice"))
    (token,) = json.loads(cluster.run_command("token", "list").stdout)["tokens"]
    with replace_directory_by_copy(cluster):
        cluster.run_command("token", "revoke", token["id"])
        cluster.run_command("delete", job_id)
    assert "changes of tokens" in cluster.start_processes(exit_code=2).stderr


def test_retention_directory_lasts_from_a_copy_until_the_stop(start_cluster):
    cluster = start_cluster(1)
    run_small_job(cluster, 2)
    assert list_retention_directories(cluster) == []
    copy_running_cluster(cluster, cluster.directory.with_name("copy"))
    cluster.stop_processes()
    assert list_retention_directories(cluster) == []
    cluster.start_processes()
    run_small_job(cluster, 3)
    assert list_retention_directories(cluster) == []


def test_new_cluster_gets_no_jobs_of_a_deleted_one_at_its_path(start_cluster):
    cluster = start_cluster(1)
    run_small_job(cluster, 2)
    copy_running_cluster(cluster, cluster.directory.with_name("copy"))
    cluster.kill_processes(*cluster.list_names())
    shutil.rmtree(cluster.directory)
    new_cluster = LocalCluster(cluster.directory, 1)
    new_cluster.start_processes()
    assert list_job_ids(new_cluster) == set()


def test_machine_starts_from_no_outdated_copy_of_its_directory(tmp_path):
    """Bug 1014."""

    def start_from_copy(exit_code):
        return run_binary("machine", "start", copy_path, "--name", "a", "--background", exit_code=exit_code)

    deployment = Deployment(tmp_path)
    deployment.configure_machines("a")
    copy_path = tmp_path / "copy.json"
    copy_path.write_text(deployment.path.read_text().replace('"data"', '"copy"'))
    deployment.start_machines("a")
    try:
        deployment.wait_until_ready("a")
        copy_directory(tmp_path / "data", tmp_path / "copy")
        job_id = deployment.client.submit_job(make_chain_job(repeat=2))
        expected_result = deployment.client.wait_for_result(job_id)
        deployment.stop_machines("a")
        assert "is an outdated copy" in start_from_copy(exit_code=1).stderr
        shutil.rmtree(tmp_path / "copy")
        copy_directory(tmp_path / "data", tmp_path / "copy")
        start_from_copy(exit_code=0)
        assert deployment.client.wait_for_result(job_id) == expected_result
        deployment.client.wait_for_result(deployment.client.submit_job(make_chain_job(repeat=3)))
        run_binary("machine", "stop", copy_path, "--name", "a")
        start = run_binary("machine", "start", deployment.path, "--name", "a", "--background", exit_code=1)
        assert "is an outdated copy" in start.stderr
    finally:
        subprocess.run([get_binary(), "machine", "stop", copy_path, "--name", "a"], check=False)
        deployment.stop_machines("a")


def test_machine_starts_from_no_directory_that_lacks_the_writes_of_any_copy(tmp_path):
    """Bug 1322."""

    def start_machine(name, exit_code=0):
        path = tmp_path / f"{name}.json"
        path.write_text(deployment.path.read_text().replace('"data"', f'"{name}"'))
        return run_binary("machine", "start", path, "--name", "a", "--background", exit_code=exit_code).stderr

    def run_machine(name, repeat):
        start_machine(name)
        try:
            deployment.client.wait_for_result(deployment.client.submit_job(make_chain_job(repeat=repeat)))
        finally:
            run_binary("machine", "stop", tmp_path / f"{name}.json", "--name", "a")

    def check_refusal(name, latest_name):
        try:
            assert f"is an outdated copy of {tmp_path / latest_name}/" in start_machine(name, exit_code=1)
        finally:
            subprocess.run([get_binary(), "machine", "stop", tmp_path / f"{name}.json", "--name", "a"], check=False)

    deployment = Deployment(tmp_path)
    deployment.configure_machines("a")
    deployment.start_machines("a")
    try:
        deployment.wait_until_ready("a")
    finally:
        deployment.stop_machines("a")
    for name in ("first", "sibling"):
        copy_directory(tmp_path / "data", tmp_path / name)
    run_machine("first", repeat=2)
    check_refusal("sibling", "first")
    shutil.rmtree(tmp_path / "sibling")
    copy_directory(tmp_path / "first", tmp_path / "second")
    run_machine("second", repeat=3)
    shutil.rmtree(tmp_path / "first")
    check_refusal("data", "second")

    # Bug 1540: the latest directory lacks a file of an earlier one, and gets another path.
    (tmp_path / "data/a/a/files/deleted.result").touch()
    (tmp_path / "second").rename(tmp_path / "renamed")
    run_machine("renamed", repeat=4)
    check_refusal("data", "renamed")
