"""Daemons that outlive their supervisor, as at the end of a Slurm allocation (bug 1002)."""

import json
import os
import shutil
import signal

import pytest
from local_cluster import ClusterClient, is_alive, is_stopped, kill_pids, wait_until
from test_deployment import Deployment


@pytest.fixture
def machine(tmp_path):
    """A deployment of the machine `a`, which has not started."""
    deployment = Deployment(tmp_path)
    deployment.configure_machines("a")
    yield deployment
    deployment.stop_machines("a")


def start_machine(machine):
    machine.start_machines("a")
    machine.wait_until_ready("a")


def leave_only_etcd(machine):
    supervisor_pid, etcd_pid, *other_pids = machine.list_pids("a")
    kill_pids([supervisor_pid, *other_pids])
    return etcd_pid


def issue_token(machine, user):
    machine.client.run_command("token", "issue", user, "--json")


def list_token_users(machine):
    return sorted(token["user"] for token in machine.client.fetch_document("/v1/tokens")["tokens"])


def test_daemons_end_with_their_supervisor_in_a_slurm_allocation(machine, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "17")
    start_machine(machine)
    supervisor_pid, *daemon_pids = machine.list_pids("a")
    assert len(daemon_pids) == 3
    kill_pids([supervisor_pid])
    wait_until(lambda: not any(map(is_alive, daemon_pids)), "the daemons have exited")


def test_member_whose_files_were_replaced_is_not_adopted(machine):
    start_machine(machine)
    etcd_pid = leave_only_etcd(machine)
    # A supervisor of an earlier release on another host sets the files aside, and continues with a copy.
    member_path = machine.directory / "data/a/a-etcd/member"
    os.kill(etcd_pid, signal.SIGSTOP)  # A write during the copy could put its database ahead of its log.
    try:
        wait_until(lambda: is_stopped(etcd_pid), "the member has stopped")
        shutil.copytree(member_path.rename(member_path.with_name("replaced-1")), member_path)
    finally:
        os.kill(etcd_pid, signal.SIGCONT)
    start_machine(machine)
    assert not is_alive(etcd_pid)
    issue_token(machine, "later")
    machine.stop_machines("a")
    start_machine(machine)
    assert list_token_users(machine) == ["later"]


def test_other_host_waits_for_the_member_that_has_locked_the_directory(machine):
    def has_logged_lock():
        return "has locked the log" in (machine.directory / "data/a/logs/supervisor.log").read_text()

    start_machine(machine)
    issue_token(machine, "earlier")
    etcd_pid = leave_only_etcd(machine)
    try:
        # The other host has another address, and does not see the process.
        state_path = machine.directory / "data/a/processes.json"
        state_path.write_text(json.dumps(json.loads(state_path.read_text()) | {"processes": []}))
        prefix, _, last_byte = machine.network.rpartition(".")
        machine.network = f"{prefix}.{int(last_byte) ^ 1}"
        shutil.rmtree(machine.directory / "credentials/machines")
        machine.configure_machines("a")
        machine.client = ClusterClient(machine.client.config_path)
        machine.start_machines("a")
        etcd_directory = machine.directory / "data/a/a-etcd"
        wait_until(lambda: has_logged_lock() or list(etcd_directory.glob("replaced-*")), "the supervisor has decided")
        assert list(etcd_directory.glob("replaced-*")) == []
    finally:
        kill_pids([etcd_pid])
    machine.wait_until_ready("a")
    assert list_token_users(machine) == ["earlier"]
