"""Faults of coordinators and etcd members, and `cluster up` itself."""

import json
import subprocess
from pathlib import Path

import pytest
from cluster_jobs import (
    compute_reference,
    distribute_job,
    get_binary,
    get_default_qubit_count,
    make_chain_job,
    make_gradient_job,
)
from history_checker import find_violations, read_history
from job_scenarios import assert_job_recovers, record_history, start_saved_job
from local_cluster import is_alive, run_binary, wait_until


def list_etcd_members(cluster):
    return {member["name"]: member for member in cluster.call_etcd("cluster/member/list", {})["members"]}


def get_pids(cluster):
    return {name: entry["pid"] for name, entry in cluster.get_processes().items()}


def test_up_restarts_only_dead_processes_and_down_keeps_data(start_cluster):
    cluster = start_cluster(2)
    assert [entry["role"] for entry in cluster.get_processes().values()] == (
        ["etcd"] * 3 + ["coordinator"] * 3 + ["worker"] * 2
    )
    job_id = cluster.submit_job(make_chain_job(repeat=2))
    result = cluster.wait_for_result(job_id)
    first_pids = get_pids(cluster)
    killed_names = {"etcd-1", "coordinator-2", "worker-0"}
    cluster.kill_processes(*killed_names)
    cluster.start_processes()
    pids = get_pids(cluster)
    assert {name for name in pids if pids[name] != first_pids[name]} == killed_names
    cluster.stop_processes()
    assert not any(map(is_alive, pids.values()))
    assert (
        "no coordinator responds"
        in run_binary("jobs", "--cluster", cluster.config_path, "--timeout", 0, exit_code=1).stderr
    )
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result


def test_up_with_fewer_workers_drains_the_rest(start_cluster):
    cluster = start_cluster(4)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=5, checkpoint={"keep_operator": True}), 4))
    cluster.wait_for_result(job_id)
    cluster.start_processes("--workers", 2)
    assert list(cluster.get_workers()) == cluster.list_names("worker") == ["worker-0", "worker-1"]
    cluster.run_command("extend", job_id, "--repeat", 20)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(make_chain_job())["points"]


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [("--etcd-program=/missing/etcd", "/missing/etcd"), ("--worker-option=--unknown", "--unknown")],
)
def test_failed_first_start_names_cause_and_leaves_no_process(tmp_path, option, expected_text):
    assert expected_text in run_binary("cluster", "up", "--directory", tmp_path, option, exit_code=1).stderr
    processes = json.loads((tmp_path / "cluster.json").read_text())["processes"]
    assert not any(entry["pid"] and is_alive(entry["pid"]) for entry in processes)


def test_running_cluster_stores_no_unusable_settings(start_cluster):
    cluster = start_cluster(1)
    assert "memory" in cluster.start_processes("--memory=1MiB", exit_code=2).stderr
    assert "--unknown" in cluster.start_processes("--worker-option=--unknown", exit_code=2).stderr
    assert "/missing/etcd" in cluster.start_processes("--etcd-program=/missing/etcd", exit_code=1).stderr
    assert json.loads(cluster.config_path.read_text())["launcher"] == cluster.config["launcher"]


def test_leader_crash_does_not_interrupt_job(start_cluster):
    cluster = start_cluster(2)
    job, job_id = start_saved_job(cluster, 2)
    cluster.kill_processes(cluster.get_leader())
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["recovery_count"] == 0


def test_leader_crash_repeats_no_run_of_a_sweep(start_cluster):
    cluster = start_cluster(2)
    job = make_gradient_job(point_count=300, qubit_count=get_default_qubit_count() - 2, repeat=10)
    job_id = cluster.submit_job(job)
    leader = cluster.get_leader()
    cluster.wait_for_status(job_id, lambda status: status["finished_run_count"] >= 10)
    cluster.kill_processes(leader)
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["recovery_count"] == 0
    assert sorted(event["run"] for event in cluster.read_events("attempt_started", "worker")) == list(range(300))


def test_leader_losses_under_load_interrupt_no_job(start_cluster, tmp_path):
    cluster = start_cluster(3)
    with record_history(cluster, tmp_path / "history.jsonl", seed=0, client_count=6) as history:
        start = history.get_time()
        for is_crash in (True, False, True):
            commit_count = len(cluster.read_events("checkpoint_committed", "coordinator"))
            wait_until(
                lambda count=commit_count: len(cluster.read_events("checkpoint_committed", "coordinator")) > count + 5,
                "jobs save layers",
            )
            leader = cluster.get_leader()
            with cluster.pause_processes(leader):
                if is_crash:
                    cluster.kill_processes(leader)
                wait_until(lambda leader=leader: cluster.get_leader() != leader, "another leader is elected")
            cluster.start_processes()
    history.add_event("leader_loss", start)
    assert find_violations(read_history(history.path)) == {}
    assert cluster.read_events("recovery_started", "coordinator") == []


def test_paused_leader_is_fenced(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(distribute_job(make_chain_job(repeat=100_000), 2))
    cluster.wait_for_save(job_id)
    leader = cluster.get_leader()
    leader_index = cluster.list_names("coordinator").index(leader)
    with cluster.pause_processes(leader):
        # A request that is forwarded to the paused leader would reach it when it wakes.
        wait_until(lambda: cluster.get_leader() != leader, "another leader is elected")
        cluster.run_command("cancel", job_id)
        later_job_id = cluster.submit_job(make_chain_job(repeat=2))

    def get_definite_response():
        response = cluster.api.send_once(leader_index, "GET", f"/v1/jobs/{job_id}")
        return response.is_definite and response

    assert wait_until(get_definite_response, "the former leader answers").body["state"] == "cancelled"
    cluster.stop_processes()
    cluster.start_processes()
    assert cluster.get_status(job_id)["state"] == "cancelled"
    assert cluster.wait_for_result(later_job_id)["state"] == "succeeded"


def test_nothing_is_accepted_without_quorum_and_submit_retries_once(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job_path = tmp_path / "job.json"
    job_path.write_text(json.dumps(make_chain_job(repeat=2)))
    arguments = ["submit", str(job_path), "--cluster", str(cluster.config_path), "--request-id", "retried"]
    with cluster.pause_processes("etcd-0", "etcd-1"):
        process = run_binary(*arguments, "--timeout", 1, exit_code=1)
        assert process.stdout == ""
        wait_until(
            lambda: "quorum" in json.dumps(cluster.api.send_once(0, "GET", "/v1/jobs").body), "the reason is given"
        )
        retry = subprocess.Popen([get_binary(), *arguments, "--timeout", "180"], stdout=subprocess.PIPE, text=True)
    job_id = retry.communicate()[0].strip()
    assert [status["id"] for status in cluster.run_json_command("jobs")["jobs"]] == [job_id]


@pytest.mark.parametrize("collection", ["tokens", "jobs"])
def test_repeated_deletion_is_not_confirmed_without_quorum(start_cluster, collection):
    cluster = start_cluster(1)
    ids = {
        "tokens": cluster.api.send_request("POST", "/v1/tokens", {"user": "ada"}).body["id"],
        "jobs": cluster.submit_job(make_chain_job(repeat=2)),
    }
    cluster.wait_for_result(ids["jobs"])
    leader_index = cluster.list_names("coordinator").index(cluster.get_leader())
    target = f"/v1/{collection}/{ids[collection]}"
    with cluster.pause_processes(*cluster.list_names("etcd")):
        for _ in range(2):
            assert not cluster.api.send_once(leader_index, "DELETE", target, None, 0.3).is_definite


def test_whole_cluster_crash_resumes_from_saved_layer(start_cluster):
    cluster = start_cluster(3)
    job, job_id = start_saved_job(cluster, 3)
    saved_layer = cluster.get_status(job_id)["saved_layer"]
    cluster.kill_processes(*cluster.list_names())
    cluster.start_processes()
    status = cluster.get_status(job_id)
    assert min(status["layer"], status["saved_layer"]) >= saved_layer
    assert_job_recovers(cluster, job, job_id)


@pytest.mark.parametrize("replace_disk", ["erase_disk", "restore_disk"])
def test_etcd_member_rejoins_under_new_identity(start_cluster, replace_disk):
    cluster = start_cluster(1)
    with cluster.pause_processes("etcd-2"):
        cluster.back_up_disk("etcd-2")
    previous_id = list_etcd_members(cluster)["etcd-2"]["ID"]
    job_id = cluster.submit_job(make_chain_job(repeat=2))
    cluster.kill_processes("etcd-2")
    getattr(cluster, replace_disk)("etcd-2")
    cluster.start_processes()
    members = list_etcd_members(cluster)
    assert len(members) == 3
    assert previous_id not in [member["ID"] for member in members.values()]
    cluster.kill_processes("etcd-0")  # The quorum now needs the new member's vote.
    cluster.wait_for_result(cluster.submit_job(make_chain_job(repeat=2)))
    assert cluster.wait_for_result(job_id)["state"] == "succeeded"


@pytest.mark.parametrize("replace_disk", ["erase_disk", "restore_disk"])
def test_write_survives_on_one_etcd_disk(start_cluster, replace_disk):
    """The job reaches only etcd-1 and etcd-2, and etcd-1 then loses it. A quorum of the first two would drop it."""
    cluster = start_cluster(1)
    cluster.kill_processes("etcd-0")
    cluster.submit_job(make_chain_job(repeat=2))
    with cluster.pause_processes("etcd-1"):
        cluster.back_up_disk("etcd-1")
    job_id = cluster.submit_job(make_chain_job(repeat=2))
    cluster.kill_processes(*cluster.list_names())
    getattr(cluster, replace_disk)("etcd-1")
    cluster.start_processes()
    assert cluster.wait_for_result(job_id)["state"] == "succeeded"
    assert len(list_etcd_members(cluster)) == 3


def test_promotion_survives_crash_of_idle_cluster(start_cluster):
    """Unless the promotion of etcd-1 is durable, etcd-0 and etcd-1 wait for the vote of etcd-2."""
    cluster = start_cluster(1)
    job_id = cluster.submit_job(make_chain_job(repeat=2))
    result = cluster.wait_for_result(job_id)
    cluster.kill_processes("etcd-1")
    cluster.erase_disk("etcd-1")
    cluster.start_processes()
    cluster.kill_processes(*cluster.list_names())
    cluster.erase_disk("etcd-2")
    cluster.start_processes()
    assert cluster.wait_for_result(job_id) == result


def test_etcd_inherits_no_proxy_and_no_options(start_cluster, monkeypatch):
    variables = {"ETCD_NAME": "other", "HTTPS_PROXY": "invalid", "https_proxy": "invalid"}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    entries = Path(f"/proc/{start_cluster(1).get_pid('etcd-0')}/environ").read_text().split("\0")
    names = {entry.partition("=")[0] for entry in entries}
    assert "PATH" in names
    assert names.isdisjoint(variables)


@pytest.mark.parametrize("fields", [{"misspelt": "secret"}, {"tls": {"misspelt": "ca.pem"}}])
def test_unknown_field_in_cluster_file_is_rejected(tmp_path, fields):
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps({"coordinators": [], **fields}))
    assert "misspelt" in run_binary("jobs", "--cluster", path, exit_code=2).stderr
