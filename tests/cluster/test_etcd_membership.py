"""What an etcd member's launcher keeps, sets aside and refuses."""

import json
import os
import re
import shutil
import signal
import subprocess

import pytest
from cluster_jobs import get_binary
from local_cluster import run_binary, wait_until
from test_deployment import Deployment, deployment  # noqa: F401
from test_etcd_storage import store_result


def get_member_id(cluster, member_index):
    return cluster.call_etcd("maintenance/status", {}, member_index)["header"]["member_id"]


def test_intact_member_keeps_its_identity_and_a_restored_one_is_set_aside(start_cluster):
    cluster = start_cluster(1)
    store_result(cluster)
    member_id = get_member_id(cluster, 2)
    cluster.kill_processes("etcd-2")
    cluster.back_up_disk("etcd-2")
    cluster.start_processes()
    assert get_member_id(cluster, 2) == member_id
    cluster.kill_processes("etcd-2")
    cluster.restore_disk("etcd-2")
    cluster.start_processes()
    assert get_member_id(cluster, 2) != member_id
    assert (cluster.directory / "etcd-2/replaced-1/snap/db").exists()


def test_rolled_back_member_with_a_valid_marker_catches_up(start_cluster):
    cluster = start_cluster(1)
    with cluster.pause_processes("etcd-2"):
        cluster.back_up_disk("etcd-2")
    job_id, result = store_result(cluster)
    cluster.kill_processes("etcd-2")
    shutil.rmtree(cluster.directory / "etcd-2/member")
    (cluster.directory / "backups/etcd-2/member").rename(cluster.directory / "etcd-2/member")
    cluster.start_processes()
    cluster.kill_processes("etcd-0", *cluster.list_names("coordinator"))
    cluster.erase_disk("etcd-0")
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result


def test_disk_with_a_write_that_the_cluster_lacks_stays_out(start_cluster):
    """The cluster's later writes and leaders give it a higher revision and term than the disk has."""
    cluster = start_cluster(1)
    store_result(cluster)
    cluster.stop_processes()
    for name in cluster.list_names("etcd"):
        cluster.back_up_disk(name)
    cluster.start_processes()
    lost_job_id, _ = store_result(cluster)
    cluster.stop_processes()
    (cluster.directory / "etcd-2").rename(cluster.directory / "latest")
    (cluster.directory / "etcd-2").mkdir()
    for name in cluster.list_names("etcd"):
        cluster.restore_disk(name)
    cluster.start_processes()
    cluster.run_command("catalog", "accept")  # The worker has seen the lost job's writes.
    for _ in range(3):
        store_result(cluster)
    cluster.kill_processes("etcd-2")
    cluster.erase_disk("etcd-2")
    (cluster.directory / "latest").rename(cluster.directory / "etcd-2")

    command = ["cluster", "up", "--directory", cluster.directory, "--timeout", 1]
    wait_until(lambda: "has writes that" in run_binary(*command, exit_code=1).stderr, "the remedy is named")
    assert lost_job_id.encode() in (cluster.directory / "etcd-2/member/snap/db").read_bytes()
    cluster.erase_disk("etcd-2")
    cluster.start_processes()


def test_copy_of_a_running_cluster_leaves_the_original_alone(start_cluster, tmp_path):
    cluster = start_cluster(1)
    (tmp_path / "copy").mkdir()
    subprocess.run(["cp", "-a", cluster.config_path, cluster.directory / "credentials", tmp_path / "copy"], check=True)
    pids = cluster.list_live_pids(cluster.list_names())
    run_binary("cluster", "down", "--directory", tmp_path / "copy")
    assert "cannot listen" in run_binary("cluster", "up", "--directory", tmp_path / "copy", exit_code=1).stderr
    assert cluster.list_live_pids(cluster.list_names()) == pids


def test_unrecorded_etcd_process_is_adopted(start_cluster):
    cluster = start_cluster(1)
    pid = cluster.get_pid("etcd-1")
    config = json.loads(cluster.config_path.read_text())
    config["processes"][1]["pid"] = None
    cluster.config_path.write_text(json.dumps(config))
    cluster.start_processes()
    assert cluster.get_pid("etcd-1") == pid


@pytest.mark.parametrize("damage", ["first_frame", "missing_log"])
def test_forced_start_recovers_from_an_unreadable_log(deployment, damage):  # noqa: F811
    job_id = deployment.run_job(3)
    deployment.stop_machines("abc")
    for name in "bc":
        shutil.rmtree(deployment.directory / "data" / name / f"{name}-etcd")
    (path,) = deployment.directory.glob("data/a/a-etcd/member/wal/*.wal")
    if damage == "missing_log":
        shutil.rmtree(path.parent)
    else:
        with path.open("r+b") as file:
            file.write(b"\xff" * 8)
    deployment.start_machines("a", "--force-new-cluster")
    deployment.start_machines("bc")
    deployment.wait_until_ready("abc")
    assert (deployment.directory / "data/a/a-etcd/replaced-1/snap/db").exists()
    deployment.crash_machines("a")
    deployment.assert_job_extends(job_id)


def test_refused_forced_start_leaves_the_machine_running(deployment):  # noqa: F811
    pids = deployment.list_pids("a")
    command = ["machine", "start", deployment.path, "--name", "a", "--background", "--force-new-cluster"]
    assert "has a quorum" in run_binary(*command, exit_code=2).stderr
    assert deployment.list_pids("a") == pids
    deployment.stop_machines("abc")
    shutil.rmtree(deployment.directory / "data/a/a-etcd/member")
    (deployment.directory / "data/a/a-etcd/replaced-1").mkdir()
    (deployment.directory / "data/a/a-etcd/joining").touch()
    assert "is a learner" in run_binary(*command, exit_code=2).stderr


def test_orderly_reduction_to_one_etcd_machine_keeps_the_jobs(deployment):  # noqa: F811
    """The steps of "Use fewer etcd machines" in docs/operations.md."""
    job_id = deployment.run_job(3)
    expected_points = deployment.client.wait_for_result(job_id)["points"]
    deployment.stop_machines("cba")
    deployment.configure_machines("a", worker_names="bc")
    deployment.start_machines("bc")
    # A transaction that a stop has interrupted may be in a retired machine's log alone.
    deployment.started_names.add("a")
    command = [get_binary(), "machine", "start", deployment.path, "--name", "a", "--background", "--force-new-cluster"]
    for _ in "abc":
        start = subprocess.run(command, capture_output=True, text=True)
        if not (remedy := re.search(r"([bc]) has later writes.* to NAME-etcd(\S+),", start.stderr)):
            break
        etcd_directory = deployment.directory / "data/a/a-etcd"
        etcd_directory.rename(f"{etcd_directory}{remedy[2]}")
        shutil.copytree(deployment.directory / f"data/{remedy[1]}/{remedy[1]}-etcd", etcd_directory)
    assert start.returncode == 0, start.stderr
    deployment.wait_until_ready("a")
    assert deployment.client.wait_for_result(job_id)["points"] == expected_points
    later_job_id = deployment.run_job(3)

    # The remaining member restarts without the option and without the retired machines.
    deployment.stop_machines("cba")
    deployment.start_machines("a")
    deployment.wait_until_ready("a")
    assert deployment.client.wait_for_result(later_job_id)["points"] == expected_points
    deployment.start_machines("bc")
    deployment.assert_job_extends(job_id)
    assert all((deployment.directory / f"data/{name}/{name}-etcd/member/snap/db").exists() for name in "bc")


def test_previous_cluster_gives_way_to_a_forced_one(deployment):  # noqa: F811
    """b and c are cut off from a, and not lost."""
    job_id = deployment.run_job(3)
    pids = [pid for name in "bc" for pid in deployment.list_pids(name)]
    deployment.stop_machines("a")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        deployment.start_machines("a", "--force-new-cluster")
        wait_until(lambda: "etcd_member_voting" in read_supervisor_log(deployment, "a"), "a votes")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    wait_until(lambda: any("by force" in read_supervisor_log(deployment, name) for name in "bc"), "b or c stops")
    assert deployment.client.wait_for_result(job_id)["state"] == "succeeded"


def test_backup_on_other_hosts_is_a_new_cluster_without_the_original_leader(deployment, tmp_path):  # noqa: F811
    job_id = deployment.run_job(3)
    deployment.crash_machines("abc")
    (tmp_path / "spare").mkdir()
    subprocess.run(["cp", "-a", "--sparse=always", "data", "credentials", "spare"], cwd=tmp_path, check=True)
    shutil.rmtree(tmp_path / "spare/credentials/machines")
    spare = Deployment(tmp_path / "spare")
    deployment.start_machines("abc")
    try:
        spare.start_machines("abc")
        spare.wait_until_ready("abc")
        spare.client.run_command("delete", job_id)
    finally:
        spare.stop_machines("abc")
    # The coordinators' logs continue those of the original.
    original_logs = {path.name: path.read_text() for path in tmp_path.glob("data/*/logs/*-coordinator.log")}
    for path in tmp_path.glob("spare/data/*/logs/*-coordinator.log"):
        lines = set(path.read_text().splitlines()) - set(original_logs[path.name].splitlines())
        assert [line for line in lines if deployment.network + "." in line] == []
    shutil.rmtree(tmp_path / "spare")
    deployment.assert_job_extends(job_id)


def read_supervisor_log(machines, name):
    return (machines.directory / "data" / name / "logs/supervisor.log").read_text()
