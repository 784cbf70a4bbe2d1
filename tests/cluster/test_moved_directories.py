"""Confirmed writes survive a copy or a move of the data beside running daemons."""

import contextlib
import shutil
import subprocess

import pytest
from cluster_jobs import get_binary, make_chain_job
from local_cluster import kill_pids, run_binary, wait_until
from stored_cluster import export_terms
from test_deployment import Deployment

KEPT_JOB = make_chain_job(qubit_count=5, repeat=4, checkpoint={"keep_operator": True})


def copy_directory(source, destination):
    subprocess.run(["cp", "-a", source, destination], check=False)  # A daemon may rename a file meanwhile.


def list_open_paths(pid):
    return subprocess.run(["ls", "-l", f"/proc/{pid}/fd"], capture_output=True, text=True, check=False).stdout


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


@pytest.mark.xfail(strict=True, reason="bug 509: only open descriptors keep the deleted files")
def test_job_that_ends_during_a_move_survives_a_crash_before_the_restart(start_cluster):
    cluster = start_cluster(2)
    job_id, _ = move_with_job_in_between(cluster)
    kill_pids([entry["pid"] for entry in cluster.get_processes().values()])
    cluster.start_processes()
    assert job_id in [status["id"] for status in cluster.run_json_command("jobs", "--all")["jobs"]]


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
