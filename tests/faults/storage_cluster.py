"""A local cluster with accessors for its daemons and files. The binary is $PAULIMESH_BINARY."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from api_retries import RETRY_SECONDS, add_request_id, retry_request
from daemon_logs import remove_cluster_directory
from process_helpers import is_process_alive

BINARY = os.path.abspath(os.environ["PAULIMESH_BINARY"])
IS_CONTROL = "--control" in sys.argv
ACTIVE_STATES = ("queued", "running", "paused")


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_seconds)
    return None


def run_locally(job, command="run", *options):
    """Return the JSON output of `paulimesh COMMAND` for `job`."""
    process = subprocess.run(
        [BINARY, command, "-", "--quiet", "--threads", "2", "--memory", "1G", *options],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=300,
    )
    assert process.returncode in (0, 3), f"exit code {process.returncode}: {process.stderr}"
    return json.loads(process.stdout)


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, *options, worker_count=3, memory="400MiB", binary=BINARY):
        self.directory = Path(tempfile.mkdtemp(prefix="paulimesh-storage-"))
        self.binary = binary
        self.start_processes("--workers", str(worker_count), "--threads", "1", "--memory", memory, *options)
        self.tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")

    def start_processes(self, *options):
        """Run `cluster up`, which also restarts dead processes."""
        process = subprocess.run(
            [self.binary, "cluster", "up", "--directory", self.directory, *options], capture_output=True, text=True
        )
        assert process.returncode == 0, process.stderr
        self.config = json.loads((self.directory / "cluster.json").read_text())
        self.processes = {entry["name"]: entry for entry in self.config["processes"]}
        self.command_lines = {
            name: Path(f"/proc/{entry['pid']}/cmdline").read_text().split("\0")[:-1]
            for name, entry in self.processes.items()
        }

    def list_names(self, role):
        return [name for name, entry in self.processes.items() if entry["role"] == role]

    def send_signal(self, name, signal_number):
        os.kill(self.processes[name]["pid"], signal_number)

    def kill_process(self, name):
        with contextlib.suppress(ProcessLookupError):
            self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: not is_process_alive(self.processes[name]["pid"]), 60, 0.005)

    def restart_process(self, name, prefix=()):
        """Start the daemon `name` with the command line that `cluster up` gave it, and likewise in a new session.

        A worker lowers the priority of its compute threads, so in the script's autogroup they would get little time.
        """
        with open(self.processes[name]["log_file"], "a") as log:
            child = subprocess.Popen(
                [*prefix, *self.command_lines[name]],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )
        self.processes[name].update(pid=child.pid, child=child)

    def get_file_directory(self, name):
        return Path(self.processes[name]["data_directory"]) / "files"

    def list_holders(self, pattern):
        """Return {file name: [worker names]} for the files on the disks that match the glob `pattern`."""
        holders = {}
        for name in self.list_names("worker"):
            with contextlib.suppress(OSError):
                for path in self.get_file_directory(name).glob(pattern):
                    holders.setdefault(path.name, []).append(name)
        return holders

    def send_request(self, method, path, body=None, timeout_seconds=30, indices=range(3)):
        """Try each coordinator once, and return (HTTP status, body). Status 0 means that none answered."""
        response = 0, b"{}"
        for index in indices:
            connection = http.client.HTTPSConnection(
                self.config["coordinators"][index].removeprefix("https://"), context=self.tls, timeout=timeout_seconds
            )
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                connection.request(
                    method,
                    path,
                    body if body is None or isinstance(body, (str, bytes)) else json.dumps(body),
                    {"Authorization": f"Bearer {self.config['token']}"},
                )
                reply = connection.getresponse()
                response = reply.status, reply.read()
                if reply.status != 503:
                    break
        return response

    def send_with_retries(self, method, path, body=None, retry_seconds=RETRY_SECONDS, **options):
        """Return (status, body) of `send_request`, which is repeated while no leader serves it."""
        path = add_request_id(method, path)
        return retry_request(lambda: self.send_request(method, path, body, **options), retry_seconds)

    def call_api(self, *arguments, **options):
        return json.loads(self.send_with_retries(*arguments, **options)[1])

    def run_command(self, *arguments, timeout_seconds=120):
        return subprocess.run(
            [self.binary, *map(str, arguments), "--cluster", self.directory / "cluster.json"],
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )

    def submit_job(self, job, request_id=None):
        status = self.call_api("POST", f"/v1/jobs?request_id={request_id or os.urandom(8).hex()}", job)
        assert "id" in status, status
        return status["id"]

    def get_status(self, job_id):
        return self.call_api("GET", f"/v1/jobs/{job_id}")

    def wait_for_job(self, job_id, timeout_seconds=120):
        wait_until(
            lambda: self.call_api("GET", f"/v1/jobs/{job_id}?wait=1").get("state", "queued") not in ACTIVE_STATES,
            timeout_seconds,
        )
        return self.get_status(job_id)

    def get_result(self, job_id, timeout_seconds=120):
        self.wait_for_job(job_id, timeout_seconds)
        return self.call_api("GET", f"/v1/jobs/{job_id}/result")

    def get_cluster_status(self):
        return self.call_api("GET", "/v1/cluster")

    def get_worker_status(self, name):
        return next(worker for worker in self.get_cluster_status()["workers"] if worker["name"] == name)

    def find_leader(self):
        return self.get_cluster_status()["leader"]

    def call_etcd(self, method, request, member_index=0):
        tls = ssl.create_default_context(cafile=self.config["tls"]["ca_file"])
        tls.load_cert_chain(self.config["tls"]["certificate_file"], self.config["tls"]["key_file"])
        address = self.config["etcd_endpoints"][member_index].removeprefix("https://")
        with contextlib.closing(http.client.HTTPSConnection(address, context=tls, timeout=60)) as connection:
            connection.request("POST", f"/v3/{method}", json.dumps(request))
            return json.loads(connection.getresponse().read())

    def list_etcd_followers(self):
        """Return all members but the Raft leader, after waiting for an election if there is one."""
        names = self.list_names("etcd")

        def poll_followers():
            statuses = {name: self.call_etcd("maintenance/status", {}, index) for index, name in enumerate(names)}
            followers = [
                name for name in names if statuses[name].get("leader") != statuses[name]["header"]["member_id"]
            ]
            return len(followers) == len(names) - 1 and followers

        followers = wait_until(poll_followers, 60)
        assert followers, "precondition: etcd has a leader within 60 s"
        return followers

    def list_outcome_batches(self, job_id: str) -> list[dict[str, object]]:
        """Return the batches of finished points that the record of the active job `job_id` names in etcd."""
        request = {"key": base64.b64encode(f"paulimesh/active/{job_id}".encode()).decode()}
        entries = self.call_etcd("kv/range", request).get("kvs")
        return json.loads(base64.b64decode(entries[0]["value"]))["outcome_batches"] if entries else []

    def replace_disk(self, name):
        """Kill the worker `name`, empty its data directory, restart it, and wait until it has registered."""
        incarnation = self.get_worker_status(name)["incarnation"]
        self.kill_process(name)
        shutil.rmtree(self.get_file_directory(name))
        self.restart_process(name)
        self.wait_for_registration(name, incarnation)

    def wait_for_registration(self, name, previous_incarnation):
        assert wait_until(lambda: self.get_worker_status(name)["incarnation"] != previous_incarnation, 30, 0.02), (
            f"{name} did not register"
        )

    def list_log_events(self, name_pattern, *event_names):
        lines = [
            line
            for path in self.directory.glob(f"logs/{name_pattern}*")
            for line in path.read_text(errors="replace").splitlines()
        ]
        events = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
        return sorted((event for event in events if event.get("event") in event_names), key=lambda event: event["time"])

    def __exit__(self, *exception):
        for name, entry in self.processes.items():
            if is_process_alive(entry["pid"]):
                self.kill_process(name)
            if "child" in entry:
                entry["child"].wait()
        subprocess.run([self.binary, "cluster", "down", "--directory", self.directory], capture_output=True)
        remove_cluster_directory(self.directory)


def enter_mount_namespace():
    """Re-execute this script in private mount and PID namespaces, so that its mounts and processes end with it. Needs
    root."""
    if os.environ.get("IS_IN_NAMESPACE"):
        return
    os.environ["IS_IN_NAMESPACE"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "--mount",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            "bash",
            "-c",
            '"$@"; exit $?',
            "init",
            sys.executable,
            "-u",
            *sys.argv,
        ],
    )


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()


def build_long_result_job(seed, repeat=20000):
    """Return a job that takes about a second, and whose compressed result exceeds 512 KiB, so that it is a worker
    file."""
    return {
        "qubits": 2,
        "initial_states": ["00", "0+", "r0", "+r", "rr", "r+"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 0},
        "circuit": {
            "gates": [
                {"pauli": "X0", "angle": 0.3 + 0.01 * seed},
                {"pauli": "Z0 Z1", "angle": 0.4},
                {"pauli": "X1", "angle": 0.2},
            ],
            "repeat": repeat,
        },
    }
