"""A cluster of `machine start` supervisors on loopback addresses, with clients of its command line and HTTP API."""

import base64
import concurrent.futures
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from api_retries import add_request_id, retry_request
from daemon_logs import remove_cluster_directory
from process_helpers import is_process_alive, pause_processes

BINARY = os.path.abspath(os.environ["PAULIMESH_BINARY"])
IS_CONTROL = "--control" in sys.argv
CONTROL_ROLES = ["etcd", "coordinator", "worker"]
SETUP_TIMEOUT_SECONDS = 110  # For steps whose duration no script checks.


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_seconds)
    return None


def build_job(seed=0, steps=4, cutoff=1e-3, keeps_operator=True, **fields):
    return {
        "model": {"type": "hubbard", "size": [4, 4], "interaction": 4 + seed / 64, "time_step": 0.05, "steps": steps},
        "observable": {"quantity": "spin", "site": [2, 2]},
        "truncation": {"cutoff": cutoff},
        "checkpoint": {"keep_operator": keeps_operator},
        **fields,
    }


def run_binary(*arguments, binary=BINARY, input_text=None, timeout_seconds=120):
    command = [binary, *map(str, arguments)]
    try:
        return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, 124, "", f"no exit within {timeout_seconds} s")


class Client:
    def __init__(self, config_path, binary=BINARY):
        self.config_path, self.binary = config_path, binary

    def run_command(self, *arguments, retry_seconds=20, **options):
        return run_binary(
            *arguments, "--cluster", self.config_path, "--timeout", retry_seconds, binary=self.binary, **options
        )

    def fetch_document(self, *arguments, **options):
        """Return the JSON output of a command, or None if its exit code is not 0."""
        process = self.run_command(*arguments, **options)
        return json.loads(process.stdout) if process.returncode == 0 else None

    def submit_job(self, job, *arguments, **options):
        process = self.run_command("submit", "-", "--json", *arguments, input_text=json.dumps(job), **options)
        assert process.returncode == 0, process.stderr
        return json.loads(process.stdout)["id"]

    def compute_results(self, jobs):
        """Return {job id: points} of the delivered results."""
        job_ids = [self.submit_job(job) for job in jobs]
        return {job_id: self.wait_for_points(job_id) for job_id in job_ids}

    def wait_for_points(self, job_id: str) -> list[dict[str, object]]:
        process = self.run_command("result", job_id, "--wait", "--quiet")
        assert process.returncode == 0, f"`result --wait` exits with {process.returncode}: {process.stderr}"
        return json.loads(process.stdout)["points"]

    def list_unreadable_results(self, expected_points, retry_seconds=30):
        """Return {job id: error text} for each result that is unavailable or differs from `expected_points`.

        The default of `retry_seconds` outlasts a change of leader, so it checks for lost data and not for an outage.
        """
        errors = {}
        for job_id, points in expected_points.items():
            process = self.run_command("result", job_id, retry_seconds=1 if errors else retry_seconds)
            if process.returncode != 0 or json.loads(process.stdout)["points"] != points:
                errors[job_id] = process.stderr.strip()[-200:] or "the points differ"
        return errors

    def get_worker_states(self):
        document = self.fetch_document("workers", retry_seconds=1)
        return document and {worker["name"]: worker["state"] for worker in document["workers"]}

    def issue_token(self, user):
        """Return the id of a new token. The command repeats its request after a change of leader."""
        process = self.run_command("token", "issue", user, "--json", retry_seconds=SETUP_TIMEOUT_SECONDS)
        assert process.returncode == 0, process.stderr
        return json.loads(process.stdout)["id"]

    def is_serving(self):
        return self.fetch_document("jobs", retry_seconds=1) is not None


class Deployment(contextlib.AbstractContextManager):
    """Machine `nI` has the address NETWORK.I. The first `etcd_count` machines have all three roles."""

    def __init__(self, machine_count=3, etcd_count=3, binary=BINARY, **defaults):
        self.directory = Path(tempfile.mkdtemp(prefix="paulimesh-operations-"))
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.path, self.binary = self.directory / "deployment.json", binary
        self.defaults = {"data_directory": "data", "threads": 1, "memory": "400MiB", **defaults}
        self.machines, self.log_offsets = {}, {}
        self.is_initialized = False
        for index in range(1, machine_count + 1):
            self.set_machine(f"n{index}", index, CONTROL_ROLES if index <= etcd_count else ["worker"])
        self.write_file()
        self.client = Client(self.directory / "credentials/cluster.json", binary)

    def set_machine(self, name, address_index, roles):
        host = f"{self.network}.{address_index}"
        self.machines[name] = {"name": name, "host": host, "listen": host, "roles": roles}

    def write_file(self):
        """Steps 1 and 2 of "Start a cluster"."""
        self.path.write_text(json.dumps({"defaults": self.defaults, "machines": list(self.machines.values())}))
        assert run_binary("credentials", self.path, binary=self.binary).returncode == 0

    def set_etcd_machines(self, *etcd_names):
        """Write a deployment file in which all machines other than `etcd_names` are only workers."""
        for name, machine in self.machines.items():
            machine["roles"] = CONTROL_ROLES if name in etcd_names else ["worker"]
        self.write_file()

    def get_machine_directory(self, name):
        return (
            self.directory / self.machines.get(name, {}).get("data_directory", self.defaults["data_directory"]) / name
        )

    def read_log(self, name, log_name="supervisor", offset=0):
        path = self.get_machine_directory(name) / f"logs/{log_name}.log"
        return path.read_text(errors="replace")[offset:] if path.exists() else ""

    def run_machine_command(self, action, name, *options, binary=None, path=None):
        return run_binary("machine", action, path or self.path, "--name", name, *options, binary=binary or self.binary)

    def initialize_cluster(self, name, **options):
        """Run `machine init`, which a release before 0.7.0 lacks, and which is refused beside a copied disk."""
        self.is_initialized = True
        return self.run_machine_command("init", name, **options)

    def start_machine(self, name, *options, **command_options):
        """The first start of an etcd machine also requests the cluster's creation."""
        if not self.is_initialized and "etcd" in self.machines.get(name, {}).get("roles", CONTROL_ROLES):
            self.initialize_cluster(name, **command_options)
        self.log_offsets[name] = len(self.read_log(name))
        return self.run_machine_command("start", name, "--background", *options, **command_options)

    def stop_machine(self, name, **command_options):
        return self.run_machine_command("stop", name, **command_options)

    def wait_for_vote(self, name, timeout_seconds=30):
        return wait_until(
            lambda: "etcd_member_voting" in self.read_log(name, offset=self.log_offsets[name]), timeout_seconds
        )

    def has_logged_vote(self, name):
        """Return at once whether the supervisor of `name` has logged `etcd_member_voting` since its last start."""
        return "etcd_member_voting" in self.read_log(name, offset=self.log_offsets[name])

    def start_cluster(self, timeout_seconds=None):
        """Start all machines, and return whether their members vote and their workers are up within the timeout.

        The default is 40 s for a restart, and SETUP_TIMEOUT_SECONDS for the first start.
        """
        timeout_seconds = timeout_seconds or (40 if self.log_offsets else SETUP_TIMEOUT_SECONDS)
        for name in self.machines:
            self.start_machine(name)

        def is_ready():
            states = self.client.get_worker_states() or {}
            return all(
                ("worker" not in machine["roles"] or states.get(name) in ("up", "draining", "drained"))
                and ("etcd" not in machine["roles"] or self.wait_for_vote(name, 0.01))
                for name, machine in self.machines.items()
            )

        return bool(wait_until(is_ready, timeout_seconds))

    def stop_cluster(self):
        for name in self.machines:
            self.stop_machine(name)

    def list_pids(self, name):
        """Return {role: pid}, with the role "supervisor" first."""
        state = json.loads((self.get_machine_directory(name) / "processes.json").read_text())
        return {
            "supervisor": state["pid"],
            **{entry["role"]: entry["pid"] for entry in state["processes"] if entry["pid"]},
        }

    def kill_machines(self, *names):
        self.kill_processes([pid for name in names for pid in self.list_pids(name).values()])

    def pause_machine(self, name):
        for pid in self.list_pids(name).values():
            os.kill(pid, signal.SIGSTOP)

    def resume_machine(self, name, roles=("supervisor", *CONTROL_ROLES)):
        pids = self.list_pids(name)
        for role in roles:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pids[role], signal.SIGCONT)

    def is_own_process(self, pid: int | None) -> bool:
        """Return whether the command line of `pid` names this deployment's directory."""
        try:
            return str(self.directory) in Path(f"/proc/{pid}/cmdline").read_text()
        except OSError:
            return False

    def kill_process(self, pid):
        """Send SIGKILL if `pid` is a process of this deployment, and return whether it is."""
        with contextlib.suppress(OSError):
            if self.is_own_process(pid):
                os.kill(pid, signal.SIGKILL)
                return True
        return False

    def kill_processes(self, pids):
        """Kill all of `pids`, and then wait until they have closed their files."""
        killed_pids = [pid for pid in pids if self.kill_process(pid)]
        wait_until(lambda: not any(map(is_process_alive, killed_pids)), SETUP_TIMEOUT_SECONDS, 0.002)

    def find_leader_name(self):
        """Return the name of the machine whose coordinator leads, after waiting for an election if there is one."""

        def poll_health():
            names = [name for name, machine in self.machines.items() if "coordinator" in machine["roles"]]
            return [name for name in names if self.send_request(name, "GET", "/v1/health")[1].get("is_leader")]

        names = wait_until(poll_health, SETUP_TIMEOUT_SECONDS)
        assert names, f"no coordinator leads within {SETUP_TIMEOUT_SECONDS} s"
        return names[0]

    def count_coordinator_events(self, event_name):
        return sum(self.read_log(name, f"{name}-coordinator").count(f'"{event_name}"') for name in self.machines)

    def send_request(self, name, method, path, body=None, timeout_seconds=20):
        """Return (status, document) from the coordinator on `name`; status 0 means that the outcome is unknown."""
        tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        token = (self.directory / "credentials/administrator.token").read_text()
        try:
            with contextlib.closing(
                http.client.HTTPSConnection(self.machines[name]["host"], 7700, context=tls, timeout=timeout_seconds)
            ) as connection:
                connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            return 0, {"exception": repr(error)}

    def call_api(self, name, method, path, body=None):
        """Repeat `send_request` until the outcome is known. The request must be idempotent."""
        path = add_request_id(method, path)
        return retry_request(lambda: self.send_request(name, method, path, body), SETUP_TIMEOUT_SECONDS)

    def call_etcd(self, name, method, body, repeat_count=1):
        tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        tls.load_cert_chain(
            *(self.directory / f"credentials/machines/{name}/machine.{suffix}" for suffix in ("pem", "key"))
        )
        with contextlib.closing(
            http.client.HTTPSConnection(self.machines[name]["host"], 7702, context=tls, timeout=20)
        ) as connection:
            for _ in range(repeat_count):
                connection.request("POST", f"/v3/{method}", json.dumps(body).encode())
                response = json.loads(connection.getresponse().read())
        return response

    def try_call_etcd(self, name, method, body):
        """Return the response of `call_etcd`, or {} if the member of `name` is unreachable."""
        try:
            return self.call_etcd(name, method, body)
        except (OSError, http.client.HTTPException, ValueError):
            return {}

    def call_etcd_with_retries(self, name: str, method: str, body: dict[str, object]) -> dict[str, object]:
        """Repeat `call_etcd` until it succeeds, since etcd fails the requests that overlap an election."""
        response = wait_until(
            lambda: "header" in (response := self.try_call_etcd(name, method, body)) and response, SETUP_TIMEOUT_SECONDS
        )
        assert response, f"precondition: the member of {name} serves {method} within {SETUP_TIMEOUT_SECONDS} s"
        return response

    def list_etcd_members(self, observer_name):
        """Return the member list of the etcd member on `observer_name`, or [] if that is unreachable."""
        return self.try_call_etcd(observer_name, "cluster/member/list", {}).get("members", [])

    def list_voter_names(self, observer_name):
        return sorted(
            member.get("name", "").removesuffix("-etcd")
            for member in self.list_etcd_members(observer_name)
            if not member.get("isLearner")
        )

    def list_machine_members(self, name, observer_name):
        """Return the members on the host of `name`. A learner that has not started has a peer URL, but no name."""
        return [
            member
            for member in self.list_etcd_members(observer_name)
            if f"//{self.machines[name]['host']}:" in member["peerURLs"][0]
        ]

    def is_learner(self, name, observer_name):
        return any(member.get("isLearner") for member in self.list_machine_members(name, observer_name))

    def read_etcd_keys(self, name):
        """Return the keys under `paulimesh/` from a linearizable read through the member of `name`, or None if it
        fails.

        Only a voter that reaches a quorum serves such a read.
        """
        bounds = {
            field: base64.b64encode(key).decode()
            for field, key in (("key", b"paulimesh/"), ("range_end", b"paulimesh0"))
        }
        response = self.try_call_etcd(name, "kv/range", {**bounds, "keys_only": True})
        return (
            [base64.b64decode(entry["key"]).decode() for entry in response.get("kvs", [])]
            if "header" in response
            else None
        )

    def can_read_job_record(self, name, job_id):
        """Return whether a linearizable read through the member of `name` has the record of the finished job
        `job_id`."""
        return f"paulimesh/finished/{job_id}" in (self.read_etcd_keys(name) or [])

    def has_job_record_on_disk(self, name, job_id):
        """Return whether an etcd database or write-ahead log of `name` has the key of the finished job `job_id`."""
        paths = [path for pattern in ("db", "*.wal") for path in self.get_machine_directory(name).rglob(pattern)]
        return any(f"paulimesh/finished/{job_id}".encode() in path.read_bytes() for path in paths)

    def erase_etcd_data(self, name):
        """Delete the etcd data directory of the stopped machine `name`."""
        shutil.rmtree(self.get_machine_directory(name) / f"{name}-etcd")

    @contextlib.contextmanager
    def roll_back_etcd_data(self, name):
        """At the end of the block, stop `name`, and reset its etcd data to that of the start of the block.

        The identity marker stays valid, as after a rollback below the file system.
        """
        member_directory = self.get_machine_directory(name) / f"{name}-etcd/member"
        self.stop_machine(name)
        earlier_directory = shutil.copytree(member_directory, self.directory / "earlier-member")
        self.start_machine(name)
        assert self.wait_for_vote(name, 120)
        assert wait_until(self.client.is_serving, 120)
        yield
        self.stop_machine(name)
        shutil.rmtree(member_directory)
        earlier_directory.rename(member_directory)

    def keep_data_of(self, name):
        """Apply "That member's data" of docs/operations.md to the etcd member of `name`."""
        self.stop_cluster()
        assert self.start_machine(name, "--force-new-cluster").returncode == 0
        for other_name in self.machines.keys() - {name}:
            self.erase_etcd_data(other_name)
        assert self.start_cluster(120)

    def reduce_to_first_machine(self, *worker_names):
        """Make n1 the only etcd machine of three that run, with only `worker_names` started beside it."""
        # A transaction that a stop has interrupted may be in a retired machine's log alone.
        for _ in range(5):
            for name in reversed(self.machines):
                self.stop_machine(name)
            self.set_etcd_machines("n1")
            for name in worker_names:
                assert self.start_machine(name).returncode == 0
            start = self.start_machine("n1", "--force-new-cluster")
            if "has later writes" not in start.stderr:
                break
            self.stop_cluster()
            self.set_etcd_machines("n1", "n2", "n3")
            assert self.start_cluster(120)
        assert start.returncode == 0, start
        assert wait_until(self.client.is_serving, 120)

    def raise_raft_term(self, names, term_count):
        """Transfer the leadership among the members of `names` until the term has grown by `term_count`."""
        terms = []

        def transfer_leadership():
            statuses = {name: self.try_call_etcd(name, "maintenance/status", {}) for name in names}
            ids = {status["header"]["member_id"]: name for name, status in statuses.items() if "header" in status}
            for status in statuses.values():
                if len(ids) > 1 and (leader_id := status.get("leader")) in ids:
                    terms.append(int(status["raftTerm"]))
                    request = {"targetID": min(ids.keys() - {leader_id})}
                    self.try_call_etcd(ids[leader_id], "maintenance/transfer-leadership", request)
                    return terms[-1] >= terms[0] + term_count
            return False

        assert wait_until(transfer_leadership, 120)

    def list_etcd_machines(self):
        """Return the names of the etcd machines with the Raft leader first, after an election if there is one."""
        names = [name for name, machine in self.machines.items() if "etcd" in machine["roles"]]

        def is_raft_leader(name):
            status = self.call_etcd_with_retries(name, "maintenance/status", {})
            return status.get("leader") == status["header"]["member_id"]

        leader_name = wait_until(lambda: next(filter(is_raft_leader, names), None), SETUP_TIMEOUT_SECONDS)
        assert leader_name, f"precondition: etcd has a leader within {SETUP_TIMEOUT_SECONDS} s"
        return sorted(names, key=lambda name: name != leader_name)

    def append_log_entries(self, name, entry_count=10_400):
        """Append entries without effect, as months of use do, so that etcd takes a snapshot and truncates its log."""
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            list(
                executor.map(
                    lambda _: self.call_etcd(name, "kv/deleterange", {"key": "cQ=="}, entry_count // 16), range(16)
                )
            )

    def flip_bits(self, name, pattern, mask=1):
        """Flip the bits `mask` of the last byte of each match of `pattern` in the etcd database of `name`.

        It waits for a match, since a running member commits its database in batches. That member is paused from the
        search until the write, in which it could otherwise move the record and reuse its page.
        """
        path = self.get_machine_directory(name) / f"{name}-etcd/member/snap/db"
        etcd_pid = self.list_pids(name).get("etcd")

        def flip_matches():
            with pause_processes(*filter(self.is_own_process, [etcd_pid])), path.open("r+b") as file:
                matches = list(re.finditer(pattern, file.read()))
                for match in matches:
                    os.pwrite(file.fileno(), bytes([match[0][-1] ^ mask]), match.end() - 1)
            return matches

        assert wait_until(flip_matches, SETUP_TIMEOUT_SECONDS), pattern

    def restart_machine(self, name, **options):
        self.stop_machine(name)
        self.start_machine(name, **options)
        return bool(self.wait_for_vote(name))

    def __exit__(self, *exception):
        for _ in range(2):
            for path in self.directory.glob("*/*/processes.json"):
                state = json.loads(path.read_text())
                self.kill_processes([entry["pid"] for entry in [state, *state["processes"]]])
            time.sleep(0.3)
        remove_cluster_directory(self.directory)
