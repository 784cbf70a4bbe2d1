"""Shared code of the client reproductions. The binary is $PAULIMESH_BINARY."""

import contextlib
import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from api_retries import add_request_id, retry_request
from daemon_logs import remove_cluster_directory, save_daemon_logs

BINARY = os.path.abspath(os.environ["PAULIMESH_BINARY"])
IS_CONTROL = "--control" in sys.argv


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_seconds)
    return None


def read_memory_mib(pid, field="VmHWM"):
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split(field + ":")[1].split()[0]) // 1024
    except (OSError, IndexError):
        return 0


def read_process_state(pid):
    """Return the state letter in /proc/PID/stat, such as "T" for a stopped process, or None if there is no such
    process."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return None


def is_process_alive(pid):
    return read_process_state(pid) not in (None, "Z", "X")


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    assert wait_until(lambda: read_process_state(pid) == "T", 10, 0.005), (
        f"process {pid} is not stopped 10 s after SIGSTOP"
    )


def build_ising_job(steps, size=(1, 8), cutoff=1e-6, **fields):
    return {
        "model": {"type": "ising", "size": list(size), "field": 1, "time_step": 0.1, "steps": steps},
        "initial_states": ["0" * (size[0] * size[1])],
        "observable": {"quantity": "spin", "site": 3},
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def report_verdict(has_fault, evidence):
    print(("FAULT: " if has_fault else "OK: ") + evidence)
    sys.exit(1 if has_fault else 0)


class LocalCluster(contextlib.AbstractContextManager):
    """A `cluster up` cluster in a temporary directory. A daemon above `kill_above_mib` of resident memory is killed."""

    def __init__(self, worker_count=2, memory="500MiB", kill_above_mib=4096, options=()):
        self.root = Path(tempfile.mkdtemp(prefix="paulimesh-clients-"))
        self.directory, self.kill_above_mib = self.root / "cluster", kill_above_mib
        self.config_path, self.peak_mib, self.killed_names, self.is_stopping = (
            self.directory / "cluster.json",
            {},
            [],
            False,
        )
        self.start_processes("--workers", str(worker_count), "--threads", "1", "--memory", memory, *options)
        self.tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        threading.Thread(target=self.watch_memory, daemon=True).start()

    def start_processes(self, *options):
        subprocess.run(
            [BINARY, "cluster", "up", "--directory", self.directory, *options], check=True, capture_output=True
        )
        self.config = json.loads(self.config_path.read_text())
        self.pids = {process["name"]: process["pid"] for process in self.config["processes"]}

    def watch_memory(self):
        while not self.is_stopping:
            for name, pid in list(self.pids.items()):
                peak_mib = read_memory_mib(pid)
                self.peak_mib[name] = max(self.peak_mib.get(name, 0), peak_mib)
                if peak_mib > self.kill_above_mib and name not in self.killed_names:
                    self.killed_names.append(name)
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.02)

    def send_signal(self, name_prefix, signal_number):
        for name, pid in self.pids.items():
            if name.startswith(name_prefix):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    def write_job(self, name, job):
        path = self.root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(job if isinstance(job, str) else json.dumps(job))
        return path

    def start_command(self, *arguments, config_path=None, **options):
        environment = {**os.environ, "PAULIMESH_CLUSTER": str(config_path or self.config_path)}
        environment.pop("PAULIMESH_TOKEN", None)
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
        return subprocess.Popen([BINARY, *map(str, arguments)], env=environment, cwd=self.root, text=True, **options)

    def run_command(self, *arguments, timeout_seconds=120, **options):
        """Return a CompletedProcess. Its returncode is None if the command ran longer than `timeout_seconds`."""
        process = self.start_command(*arguments, **options)
        try:
            output, errors = process.communicate(timeout=timeout_seconds)
            return subprocess.CompletedProcess(arguments, process.returncode, output, errors)
        except subprocess.TimeoutExpired:
            process.kill()
            return subprocess.CompletedProcess(arguments, None, *process.communicate())

    def run_json_command(self, *arguments, **options):
        completed = self.run_command(*arguments, **options)
        assert completed.returncode in (0, 3), f"{arguments}: exit code {completed.returncode}: {completed.stderr}"
        return json.loads(completed.stdout)

    def submit_file(self, path, *options):
        return self.run_json_command("submit", path, "--json", *options)["id"]

    def open_connection(self, index, timeout_seconds=30):
        address = self.config["coordinators"][index].removeprefix("https://")
        return http.client.HTTPSConnection(address, context=self.tls, timeout=timeout_seconds)

    def send_request(self, index, method, path, body=None, token=None, timeout_seconds=30):
        """Return (status, body) from the coordinator `index`. Status 0 means that no complete response arrived."""
        try:
            with contextlib.closing(self.open_connection(index, timeout_seconds)) as connection:
                connection.request(
                    method,
                    path,
                    body if body is None or isinstance(body, (str, bytes)) else json.dumps(body),
                    {"Authorization": f"Bearer {token or self.config['token']}"},
                )
                response = connection.getresponse()
                return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()

    def send_with_retries(self, index, method, path, *arguments, **options):
        """Return (status, body) of `send_request`, which is repeated while no leader serves it."""
        path = add_request_id(method, path)
        return retry_request(lambda: self.send_request(index, method, path, *arguments, **options))

    def find_leader_index(self):
        def poll_health():
            for index in range(3):
                status, body = self.send_request(index, "GET", "/v1/health", timeout_seconds=1)
                if status == 200 and json.loads(body)["is_leader"]:
                    return [index]
            return None

        indices = wait_until(poll_health, 40)
        assert indices, "precondition: a coordinator leads within 40 s"
        return indices[0]

    def list_unhealthy_coordinators(self, timeout_seconds=20):
        """Return the names of the coordinators that have exited, or whose /v1/health gives no status 200 within
        `timeout_seconds`."""

        def is_healthy(index):
            pid = self.pids[f"coordinator-{index}"]
            wait_until(
                lambda: (
                    not is_process_alive(pid)
                    or self.send_request(index, "GET", "/v1/health", timeout_seconds=5)[0] == 200
                ),
                timeout_seconds,
            )
            return self.send_request(index, "GET", "/v1/health", timeout_seconds=5)[0] == 200 and is_process_alive(pid)

        return [f"coordinator-{index}" for index in range(3) if not is_healthy(index)]

    def run_on_workers(self, command):
        """Run `command`, which is "drain" or "undrain", for every worker."""
        for name in self.pids:
            if name.startswith("worker"):
                completed = self.run_command(command, name)
                assert completed.returncode == 0, (
                    f"{command} {name}: exit code {completed.returncode}: {completed.stderr}"
                )

    def issue_token(self, user):
        return self.run_json_command("token", "issue", user, "--json")["token"]

    def write_config(self, name, urls, token=None):
        """Write a client configuration that lists the coordinators `urls` in this order."""
        config = {
            "coordinators": urls,
            "tls": {"ca_file": str(self.directory / "credentials/ca.pem")},
            "token": token or self.config["token"],
        }
        return self.write_job(name, config)

    def count_log_events(self, event_name):
        return sum(
            path.read_text(errors="replace").count(f'"{event_name}"')
            for path in self.directory.glob("logs/coordinator*")
        )

    def __exit__(self, *exception):
        self.is_stopping = True
        save_daemon_logs(self.root)
        self.send_signal("", signal.SIGCONT)
        subprocess.run([BINARY, "cluster", "down", "--directory", self.directory], capture_output=True)
        remove_cluster_directory(self.root)


class TcpProxy:
    """Forwards TCP connections to the coordinator at `url`, without decrypting them.

    `inspect_data(is_request, chunk_index, byte_count)` is called before each chunk of a connection is forwarded, with
    the chunk's index and the bytes so far in that direction. If it returns False, the connection is closed instead.
    """

    def __init__(self, url, inspect_data):
        self.port, self.inspect_data = int(url.rsplit(":", 1)[1]), inspect_data
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"https://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.port))
                for arguments in ((client, server, True), (server, client, False)):
                    threading.Thread(target=self.forward_data, args=arguments, daemon=True).start()

    def forward_data(self, source, destination, is_request):
        chunk_index = byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                byte_count += len(data)
                if self.inspect_data(is_request, chunk_index, byte_count) is False:
                    source.shutdown(socket.SHUT_RDWR)
                    break
                destination.sendall(data)
                chunk_index += 1
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)
