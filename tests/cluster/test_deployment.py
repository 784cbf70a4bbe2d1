"""The procedures of docs/operations.md, with one `paulimesh machine` supervisor for each simulated machine."""

import collections
import json
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from api_session import ApiSession
from cluster_jobs import compute_reference, distribute_job, get_binary, make_chain_job
from local_cluster import CRASH_REPORTS, ClusterClient, is_alive, is_running, kill_pids, run_binary, wait_until

ALL_ROLES = ["etcd", "coordinator", "worker"]
ETCD_STATUS_PORT = 7704


class Deployment:
    """Machines a, b and c run every role. Each has its own loopback address, so all use the default ports."""

    def __init__(self, directory):
        self.directory = directory
        self.path = directory / "deployment.json"
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.started_names = set()
        self.is_initialized = False
        self.configure_machines("abc")
        self.client = ClusterClient(directory / "credentials/cluster.json")

    def configure_machines(self, names, worker_names=""):
        hosts = {name: f"{self.network}.{ord(name)}" for name in names + worker_names}
        machines = [
            {"name": name, "host": host, "listen": host, "roles": ALL_ROLES if name in names else ["worker"]}
            for name, host in hosts.items()
        ]
        defaults = {"data_directory": "data", "threads": 1, "memory": "1GiB"}
        self.path.write_text(json.dumps({"defaults": defaults, "machines": machines}))
        run_binary("credentials", self.path)

    def initialize_cluster(self, name="a"):
        self.is_initialized = True
        run_binary("machine", "init", self.path, "--name", name)

    def start_machines(self, names, *arguments):
        """The first call also requests the cluster's creation, unless the directory has been copied."""
        if not self.is_initialized and not any(self.directory.glob("data/*/*-etcd")):
            self.initialize_cluster()
        for name in names:
            self.started_names.add(name)
            log_path = self.directory / "data" / name / "logs/supervisor.log"
            if log_path.exists():  # wait_until_ready reads the current log, and the teardown all of them.
                log_path.rename(log_path.with_name(f"supervisor-{time.time_ns()}.log"))
            run_binary("machine", "start", self.path, "--name", name, "--background", *arguments)

    def stop_machines(self, names):
        for name in names:
            run_binary("machine", "stop", self.path, "--name", name)
            self.started_names.discard(name)

    def list_pids(self, name):
        state = json.loads((self.directory / "data" / name / "processes.json").read_text())
        return [state["pid"], *(entry["pid"] for entry in state["processes"] if entry["pid"])]

    def crash_machines(self, names):
        kill_pids([pid for name in names for pid in self.list_pids(name)])

    def destroy_machines(self, names):
        self.crash_machines(names)
        for name in names:
            shutil.rmtree(self.directory / "data" / name)
            self.started_names.discard(name)

    def wait_until_ready(self, names):
        def is_voting(name):
            lines = (self.directory / "data" / name / "logs/supervisor.log").read_text().splitlines()
            return any("etcd_member_voting" in line for line in lines)

        def list_live_workers():
            return {name for name, worker in self.client.get_workers().items() if worker["state"] == "up"}

        wait_until(lambda: list_live_workers() >= set(names), f"the workers of {names} are up")
        wait_until(lambda: all(map(is_voting, set(names) - {"w"})), f"the etcd members of {names} vote")

    def wait_until_repaired(self, lost_name):
        """Wait for the status that operators are told to wait for, and check it against the disks."""

        def is_repaired():
            status = self.client.fetch_document("/v1/cluster")
            states = {worker["name"]: worker["state"] for worker in status["workers"]}
            return states[lost_name] == "down" and status["under_replicated_job_count"] == 0

        wait_until(is_repaired, f"{lost_name} is down and no job lacks copies")
        copy_counts = collections.Counter(path.name for path in self.directory.glob("data/*/*/files/[!_]*"))
        assert min(copy_counts.values()) >= 2

    def run_job(self, worker_count):
        job = distribute_job(make_chain_job(repeat=5, checkpoint={"keep_operator": True}), worker_count)
        job_id = self.client.submit_job(job)
        assert self.client.wait_for_result(job_id)["points"] == compute_reference(job)["points"]
        return job_id

    def assert_job_extends(self, job_id):
        self.client.run_command("extend", job_id, "--repeat", 20)
        assert self.client.wait_for_result(job_id)["points"] == compute_reference(make_chain_job())["points"]


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    try:
        deployment.start_machines("abc")
        deployment.wait_until_ready("abc")
        yield deployment
    finally:
        deployment.stop_machines(list(deployment.started_names))
    for path in tmp_path.glob("data/*/*-etcd"):
        shutil.rmtree(path)
    logs = {path: path.read_text(errors="replace") for path in tmp_path.glob("data/*/logs/*")}
    assert [path for path, text in logs.items() if any(marker in text for marker in CRASH_REPORTS)] == []


def test_etcd_status_requires_machine_certificate(deployment):
    api = ApiSession(deployment.client.config_path)
    api.addresses = [(api.addresses[0][0], ETCD_STATUS_PORT)]
    assert api.send_request("GET", "/v1/etcd-status").status == 401
    files = deployment.directory / "credentials/machines/b"
    api.tls_context.load_cert_chain(files / "machine.pem", files / "machine.key")
    assert api.send_request("GET", "/v1/etcd-status").body["is_running"]


def test_add_worker_and_restart_machines_in_turn(deployment):
    deployment.configure_machines("abc", worker_names="w")
    assert not (deployment.directory / "credentials/machines/w/administrator.token").exists()
    deployment.start_machines("w")
    deployment.wait_until_ready("abcw")
    job_id = deployment.run_job(4)
    for name in "abc":
        deployment.stop_machines(name)
        deployment.start_machines(name)
        deployment.wait_until_ready(name)
    deployment.assert_job_extends(job_id)


def test_supervisor_records_daemon_that_restarted_on_full_disk(small_disk, deployment):
    small_disk.link_directory(deployment.directory / "data/w")
    deployment.configure_machines("abc", worker_names="w")
    deployment.start_machines("w")
    deployment.wait_until_ready("w")
    incarnation = deployment.client.get_workers()["w"]["incarnation"]
    with small_disk.exhaust_space():
        kill_pids(deployment.list_pids("w")[1:])
        wait_until(lambda: deployment.client.get_workers()["w"]["incarnation"] != incarnation, "w restarts")
    wait_until(
        lambda: is_running(deployment.list_pids("w")[-1], deployment.directory), "processes.json names the new worker"
    )


def test_replace_destroyed_machine_under_another_name(deployment):
    job_id = deployment.run_job(3)
    deployment.destroy_machines("c")
    deployment.configure_machines("abd")
    deployment.start_machines("d")
    for name in "dab":
        if name != "d":
            deployment.stop_machines(name)
            deployment.start_machines(name)
        deployment.client = ClusterClient(deployment.client.config_path)
        deployment.wait_until_ready(name)
    deployment.wait_until_repaired("c")
    deployment.crash_machines("a")
    deployment.assert_job_extends(job_id)


def test_power_loss_with_one_machine_not_returning(deployment):
    job_id = deployment.run_job(3)
    deployment.crash_machines("abc")
    deployment.start_machines("bc")
    deployment.assert_job_extends(job_id)


def test_restore_from_backup(deployment):
    job_id = deployment.run_job(3)
    deployment.stop_machines("abc")
    subprocess.run(["tar", "--sparse", "-cf", "backup.tar", "data"], cwd=deployment.directory, check=True)
    shutil.rmtree(deployment.directory / "data")
    subprocess.run(["tar", "-xf", "backup.tar"], cwd=deployment.directory, check=True)
    deployment.start_machines("abc")
    deployment.assert_job_extends(job_id)


def test_forced_start_with_an_unusable_etcd_program_stops_nothing(deployment):
    deployment.stop_machines("bc")
    supervisor_pid = deployment.list_pids("a")[0]
    document = json.loads(deployment.path.read_text())
    document["defaults"]["etcd_program"] = "/missing/etcd"
    deployment.path.write_text(json.dumps(document))
    command = ("machine", "start", deployment.path, "--name", "a", "--background", "--force-new-cluster")
    assert "/missing/etcd" in run_binary(*command, exit_code=1).stderr
    assert is_alive(supervisor_pid)


def test_force_new_cluster_after_losing_two_machines(deployment):
    job_id = deployment.run_job(3)
    deployment.destroy_machines("bc")
    deployment.stop_machines("a")
    deployment.start_machines("a", "--force-new-cluster")
    deployment.start_machines("bc")
    deployment.wait_until_ready("abc")
    deployment.crash_machines("a")
    assert deployment.client.get_status(job_id)["state"] == "succeeded"


def test_start_beside_a_supervisor_succeeds_only_with_its_configuration(deployment):
    pids = deployment.list_pids("a")
    command = ["machine", "start", deployment.path, "--name", "a", "--background"]
    deployment.configure_machines("abc", worker_names="w")
    run_binary(*command)
    deployment.path.write_text(deployment.path.read_text().replace('"threads": 1', '"threads": 2'))
    assert "another configuration" in run_binary(*command, exit_code=1).stderr
    deployment.configure_machines("ab", worker_names="c")
    assert "another configuration" in run_binary(*command, exit_code=1).stderr
    assert deployment.list_pids("a")[0] == pids[0]


def test_start_and_stop_fail_beside_a_worker_of_another_data_directory(deployment):
    deployment.configure_machines("abc", worker_names="w")
    deployment.start_machines("w")
    deployment.wait_until_ready("abcw")
    changed_path = deployment.directory / "changed.json"
    changed_path.write_text(deployment.path.read_text().replace('"data"', '"larger_disk"'))
    start_command = ["machine", "start", changed_path, "--name", "w", "--background"]
    stop_command = ["machine", "stop", changed_path, "--name", "w"]
    try:
        for command in (start_command, stop_command):
            assert "another data_directory" in run_binary(*command, exit_code=1).stderr
        deployment.stop_machines("w")
        run_binary(*start_command)
    finally:
        # Its exit code depends on whether the worker of `changed_path` already listens.
        subprocess.run([get_binary(), "machine", "stop", deployment.path, "--name", "w"], check=False, timeout=120)
        run_binary(*stop_command)
    deployment.stop_machines("w")


def test_first_start_with_an_absent_worker_and_one_on_the_etcd_host(tmp_path):
    """w starts first, and must leave the status port to a. x never starts."""
    deployment = Deployment(tmp_path)
    deployment.configure_machines("a", worker_names="x")
    document = json.loads(deployment.path.read_text())
    document["machines"].append(document["machines"][0] | {"name": "w", "roles": ["worker"], "ports": {"worker": 7711}})
    deployment.path.write_text(json.dumps(document))
    run_binary("credentials", deployment.path)
    try:
        deployment.start_machines("wa")
        deployment.wait_until_ready("aw")
    finally:
        deployment.stop_machines("wa")


def test_foreground_supervisor_restarts_daemon_and_stops_on_signal(deployment):
    deployment.stop_machines("c")
    deployment.started_names.add("c")
    supervisor = subprocess.Popen([get_binary(), "machine", "start", deployment.path, "--name", "c"])
    wait_until(lambda: (pids := deployment.list_pids("c"))[0] == supervisor.pid and all(map(is_alive, pids)), "start")
    worker_pid = deployment.list_pids("c")[-1]
    kill_pids([worker_pid])
    wait_until(lambda: deployment.list_pids("c")[-1] != worker_pid, "the worker is restarted")
    supervisor.terminate()
    assert supervisor.wait() == 0
    assert not any(map(is_alive, deployment.list_pids("c")))


@pytest.mark.parametrize(
    ("machines", "expected_text"),
    [
        ([{"host": "a", "roles": ALL_ROLES, "thread": 4}], "thread"),
        ([{"host": "a", "roles": ["wroker"]}], "wroker"),
        ([{"host": "a,DNS:b", "roles": ALL_ROLES}], "a,DNS:b"),
        ([{"host": "a", "name": "../a", "roles": ALL_ROLES}], "../a"),
        ([{"host": "a", "roles": ALL_ROLES}, {"host": "a"}], "duplicate name"),
        ([{"host": "a"}], "no machine has the role etcd"),
    ],
)
def test_invalid_deployment_is_rejected(tmp_path, machines, expected_text):
    path = Path(tmp_path, "deployment.json")
    path.write_text(json.dumps({"machines": machines}))
    assert expected_text in run_binary("credentials", path, exit_code=2).stderr
    assert list(tmp_path.iterdir()) == [path]


def test_deployment_path_through_the_parent_of_a_symbolic_link(tmp_path):
    (tmp_path / "project/scripts").mkdir(parents=True)
    (tmp_path / "link").symlink_to("project/scripts")
    machine = {"host": "127.0.0.1", "roles": ["etcd", "coordinator", "worker"], "data_directory": "data"}
    (tmp_path / "project/deployment.json").write_text(json.dumps({"machines": [machine]}))
    run_binary("credentials", tmp_path / "link/../deployment.json")
    assert (tmp_path / "project/credentials").is_dir()
    assert not (tmp_path / "credentials").exists()
