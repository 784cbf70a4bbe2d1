"""Shared code of the reproductions. The binary is $PAULIMESH_BINARY, or else the first argument."""

import atexit
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from api_retries import RETRY_SECONDS, add_request_id, retry_request
from daemon_logs import remove_cluster_directory, save_daemon_logs
from process_helpers import is_process_alive

BINARY = os.path.abspath(os.environ.get("PAULIMESH_BINARY") or sys.argv[1])


def read_memory_mib(pid, field="VmHWM"):
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split(field + ":")[1].split()[0]) // 1024
    except (OSError, IndexError):
        return 0


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_seconds)
    return None


def build_hubbard_job(steps, cutoff, **fields):
    return {
        "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.025, "steps": steps},
        "observable": {"quantity": "density", "site": [6, 6], "spin": "up"},
        "truncation": {"cutoff": cutoff},
        **fields,
    }


class LocalCluster(contextlib.AbstractContextManager):
    """A `cluster up` cluster. A daemon whose resident memory exceeds `kill_above_mib` is killed, as by the OOM
    killer."""

    def __init__(self, *options, kill_above_mib=4096, binary=BINARY):
        self.directory = Path(tempfile.mkdtemp(prefix="paulimesh-stress-"))
        self.options, self.kill_above_mib, self.peak_mib, self.killed, self.is_stopping = (
            options,
            kill_above_mib,
            {},
            [],
            False,
        )
        self.start_processes(binary)
        self.tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        threading.Thread(target=self.watch_memory, daemon=True).start()

    def start_processes(self, binary=BINARY):
        subprocess.run(
            [binary, "cluster", "up", "--directory", self.directory, *self.options], check=True, capture_output=True
        )
        self.config = json.loads((self.directory / "cluster.json").read_text())
        self.pids = {process["name"]: process["pid"] for process in self.config["processes"]}

    def kill_process(self, name):
        """Wait for the exit, since `cluster up` restarts only dead processes."""
        os.kill(self.pids[name], signal.SIGKILL)
        assert wait_until(lambda: not is_process_alive(self.pids[name]), 60, 0.005), f"{name} does not exit"

    def watch_memory(self):
        while not self.is_stopping:
            for name, pid in self.pids.items():
                self.peak_mib[name] = max(self.peak_mib.get(name, 0), peak_mib := read_memory_mib(pid))
                if peak_mib > self.kill_above_mib and (name, pid) not in self.killed:
                    self.killed.append((name, pid))
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.02)

    def get_peak_mib(self, role):
        return max(peak for name, peak in self.peak_mib.items() if name.startswith(role))

    def open_connection(self, index, timeout_seconds=30):
        return http.client.HTTPSConnection(
            self.config["coordinators"][index].removeprefix("https://"), context=self.tls, timeout=timeout_seconds
        )

    def send_request(self, method, path, body=None, token=None, timeout_seconds=30):
        """Try each coordinator once, and return (status, body); status 0 means that none answered."""
        response = 0, b"{}"
        for index in range(3):
            with (
                contextlib.suppress(OSError, http.client.HTTPException),
                contextlib.closing(self.open_connection(index, timeout_seconds)) as connection,
            ):
                connection.request(
                    method,
                    path,
                    body if body is None or isinstance(body, (str, bytes)) else json.dumps(body),
                    {"Authorization": f"Bearer {token or self.config['token']}"},
                )
                reply = connection.getresponse()
                response = reply.status, reply.read()
                if reply.status != 503:
                    break
        return response

    def send_with_retries(self, method, path, *arguments, retry_seconds=RETRY_SECONDS, **options):
        """Return (status, body) of `send_request`, which is repeated while no leader serves it."""
        path = add_request_id(method, path)
        return retry_request(lambda: self.send_request(method, path, *arguments, **options), retry_seconds)

    def call_api(self, *arguments, **options):
        return json.loads(self.send_with_retries(*arguments, **options)[1])

    def issue_token(self, user):
        return self.call_api("POST", "/v1/tokens", {"user": user, "token": f"pm_{os.urandom(32).hex()}"})["token"]

    def submit_job(self, job, token=None):
        status = self.call_api("POST", "/v1/jobs", job, token, timeout_seconds=120)
        assert "id" in status, status
        return status["id"]

    def get_status(self, job_id):
        return self.call_api("GET", f"/v1/jobs/{job_id}")

    def wait_for_job(self, job_id, timeout_seconds):
        def get_final_status():
            status = self.call_api("GET", f"/v1/jobs/{job_id}?wait=1")
            return status.get("state", "queued") not in ("queued", "running", "paused") and status

        status = wait_until(get_final_status, timeout_seconds, 0.05) or self.get_status(job_id)
        if status.get("state") != "succeeded":
            fields = ("state", "layer", "recovery_count", "message", "error")
            print("job", job_id, {field: status[field] for field in fields if field in status})
        return status

    def describe_job(self, job_id: str) -> str:
        """Return the evidence for a job that has not ended as expected, with the most telling fields first."""
        status = self.get_status(job_id)
        fields = ("state", "layer", "layer_count", "saved_layer", "recovery_count", "message", "error")
        exited_names = [name for name, pid in self.pids.items() if not is_process_alive(pid)]
        workers = [worker["state"] for worker in self.call_api("GET", "/v1/cluster").get("workers", [])]
        return (
            f"{', '.join(f'{field} {status[field]!r}' for field in fields if status.get(field) is not None)}; "
            f"workers {workers}; exited {exited_names}; {shutil.disk_usage(self.directory).free >> 20} MiB of free disk"
        )

    def count_log_events(self, event_name):
        return sum(
            path.read_text(errors="replace").count(f'"{event_name}"')
            for path in self.directory.glob("logs/coordinator*")
        )

    def list_log_events(self, *event_names):
        lines = [
            line
            for path in self.directory.glob("logs/coordinator*")
            for line in path.read_text(errors="replace").splitlines()
        ]
        events = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
        return sorted((event for event in events if event["event"] in event_names), key=lambda event: event["time"])

    def print_status(self, label, job_id):
        status = self.get_status(job_id)
        print(
            label,
            {key: status.get(key) for key in ("state", "layer", "saved_layer", "recovery_count", "workers", "message")},
        )
        return status

    def __exit__(self, *exception):
        self.is_stopping = True
        save_daemon_logs(self.directory)
        subprocess.run([BINARY, "cluster", "down", "--directory", self.directory], capture_output=True)
        remove_cluster_directory(self.directory)


def run_locally(job, *options, kill_above_mib=4096, timeout_seconds=120, prefix=(), command="run"):
    """Return (exit code, seconds, peak MiB, standard output, standard error) of `paulimesh run`."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, name) for name in ("job.json", "output", "errors")]
        paths[0].write_text(job if isinstance(job, str) else json.dumps(job))
        start_time, peak_mib = time.monotonic(), 0
        with paths[1].open("w") as output, paths[2].open("w") as errors:
            process = subprocess.Popen(
                [*prefix, BINARY, command, paths[0], "--quiet", *options], stdout=output, stderr=errors
            )
        while process.poll() is None:
            peak_mib = max(peak_mib, read_memory_mib(process.pid))
            if peak_mib > kill_above_mib or time.monotonic() > start_time + timeout_seconds:
                process.kill()
            time.sleep(0.005)
        return (
            process.returncode,
            round(time.monotonic() - start_time, 2),
            peak_mib,
            paths[1].read_text(),
            paths[2].read_text(),
        )


def enter_namespaces():
    """Re-execute this script in private namespaces; all processes, mounts and links end with it."""
    if os.environ.get("STRESS_IN_NAMESPACE"):
        return
    os.environ["STRESS_IN_NAMESPACE"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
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


def run_shell(command, check=True):
    return subprocess.run(command, shell=True, check=check, capture_output=True, text=True).stdout


class NamespaceCluster:
    def __init__(self, binary, directory, machine_count=5, threads=1, memory="200MiB", disk_mib=900, defaults=None):
        self.binary, self.directory, self.disk_mib = os.path.abspath(binary), Path(directory), disk_mib
        self.names = [f"n{index}" for index in range(1, machine_count + 1)]
        self.supervisors, self.rules = {}, []
        shutil.rmtree(self.directory, ignore_errors=True)
        (self.directory / "logs").mkdir(parents=True)
        run_shell(
            "mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up;"
            "echo 1 > /proc/sys/net/ipv4/ip_forward"
        )
        machines = []
        for name in self.names:
            index = name[1:]
            run_shell(
                f"set -e; ip netns add {name}; ip link add v{name} type veth peer name eth0 netns {name};"
                f"ip addr add 10.91.{index}.1/24 dev v{name}; ip link set v{name} up;"
                f"ip -n {name} addr add 10.91.{index}.2/24 dev eth0; ip -n {name} link set eth0 up;"
                f"ip -n {name} link set lo up; ip -n {name} route add default via 10.91.{index}.1"
            )
            (self.directory / name).mkdir()
            (self.directory / "logs" / name).mkdir()
            self.format_disk(name)
            machines.append(
                {
                    "host": self.get_host(name),
                    "name": name,
                    "data_directory": str(self.directory / name),
                    "roles": ["etcd", "coordinator", "worker"] if int(index) <= 3 else ["worker"],
                }
            )
        self.deployment = self.directory / "deployment.json"
        self.deployment.write_text(
            json.dumps({"defaults": {"threads": threads, "memory": memory, **(defaults or {})}, "machines": machines})
        )
        self.config = run_shell(f"{self.binary} credentials {self.deployment}").strip()
        self.token = json.loads(Path(self.config).read_text())["token"]
        self.tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        # A release before 0.7.0 lacks the command, and does not need it.
        subprocess.run([self.binary, "machine", "init", self.deployment, "--name", self.names[0]], capture_output=True)
        for name in self.names:
            self.start_machine(name)
        assert wait_until(self.is_healthy, 60), "the cluster did not become healthy within 60 s"

    def get_host(self, name):
        return f"10.91.{name[1:]}.2"

    def get_data_directory(self, name):
        return self.directory / name / name

    def format_disk(self, name):
        image = self.directory / f"{name}.img"
        run_shell(f"set -e; rm -f {image}; truncate -s {self.disk_mib}M {image}; mkfs.ext4 -q -m 0 {image}")
        self.mount_disk(name)

    def mount_disk(self, name):
        run_shell(f"mount -o loop {self.directory}/{name}.img {self.directory}/{name}")
        self.get_data_directory(name).mkdir(exist_ok=True)

    def start_machine(self, name, binary=None):
        with open(self.directory / "logs" / name / "supervisor.log", "a") as log:
            self.supervisors[name] = subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/run/netns/{name}",
                    binary or self.binary,
                    "machine",
                    "start",
                    self.deployment,
                    "--name",
                    name,
                ],
                stdout=log,
                stderr=log,
                start_new_session=True,  # A scheduler autogroup, as for a machine under systemd.
            )

    def list_processes(self, name):
        """Return {pid: role} for the processes in the network namespace of machine `name`."""
        inode, processes = os.stat(f"/run/netns/{name}").st_ino, {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                if os.stat(f"/proc/{pid}/ns/net").st_ino == inode:
                    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    processes[int(pid)] = "etcd" if arguments[0].endswith("etcd") else arguments[1]
            except (OSError, IndexError):
                pass
        return processes

    def send_signal(self, name, signal_number, role=None):
        for pid, process_role in sorted(self.list_processes(name).items()):
            if role in (None, process_role):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    def kill_machine(self, name):
        wait_until(lambda: self.send_signal(name, signal.SIGKILL) or not self.list_processes(name), 10, 0.02)
        self.supervisors[name].wait()

    def cut_link(self, source, destination, port=None):
        """Drop the packets from `source` to `destination`; with `port`, only those with that source or destination
        port."""
        self.cut_links([(source, destination)], port)

    def cut_links(self, links: list[tuple[str, str]], port: int | None = None) -> None:
        """Cut each (source, destination) of `links` in one command, so that no daemon sees only a part of them cut."""
        rules = [
            f"from {self.get_host(source)} to {self.get_host(destination)} {selector} blackhole"
            for source, destination in links
            for selector in ([""] if port is None else [f"ipproto tcp dport {port}", f"ipproto tcp sport {port}"])
        ]
        new_rules = [rule for rule in rules if rule not in self.rules]
        commands = "".join(f"rule add {rule}\n" for rule in new_rules)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        self.rules += new_rules

    def heal_links(self):
        while self.rules:
            run_shell(f"ip rule del {self.rules.pop()}", check=False)

    def send_request(self, method, path, body=None, token=None, name=None, timeout_seconds=8):
        """Return (status, body bytes); status 0 means that the outcome is unknown."""
        connection = http.client.HTTPSConnection(
            self.get_host(name or random.choice(self.names[:3])), 7700, context=self.tls, timeout=timeout_seconds
        )
        try:
            connection.request(
                method,
                path,
                body if body is None or isinstance(body, (str, bytes)) else json.dumps(body),
                {"Authorization": f"Bearer {token or self.token}"},
            )
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"exception": repr(error)[:200]}).encode()
        finally:
            connection.close()

    def call_api(self, method, path, body=None, token=None, retry_seconds=60):
        path, timeout_seconds = add_request_id(method, path), min(8, retry_seconds + 1)
        _, text = retry_request(
            lambda: self.send_request(method, path, body, token, timeout_seconds=timeout_seconds), retry_seconds
        )
        return json.loads(text)

    def is_healthy(self):
        status, text = self.send_request("GET", "/v1/cluster", timeout_seconds=2)
        if status != 200:
            return False
        document = json.loads(text)
        return (
            [worker["state"] in ("up", "isolated") for worker in document["workers"]] == [True] * len(self.names)
            and document["under_replicated_job_count"] == 0
            and not any(self.directory.glob("n?/n?/*/joining"))
            and all("etcd" in self.list_processes(name).values() for name in self.names[:3])
        )

    def call_etcd(self, name, method, body, repeat_count=1):
        key_file = next(self.directory.glob("credentials/machines/n1/*.key"))
        tls = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        tls.load_cert_chain(key_file.with_suffix(".pem"), key_file)
        with contextlib.closing(
            http.client.HTTPSConnection(self.get_host(name), 7702, context=tls, timeout=20)
        ) as connection:
            for _ in range(repeat_count):
                connection.request("POST", f"/v3/{method}", json.dumps(body).encode())
                response = json.loads(connection.getresponse().read())
        return response

    def find_etcd_leader(self):
        statuses = {name: self.call_etcd(name, "maintenance/status", {}) for name in self.names[:3]}
        return next(
            (name for name, status in statuses.items() if status.get("leader") == status["header"]["member_id"]), None
        )

    def find_leader(self):
        for name in self.names[:3]:
            status, text = self.send_request("GET", "/v1/health", name=name, timeout_seconds=0.5)
            if status == 200 and json.loads(text)["is_leader"]:
                return name
        return None

    def wait_for_leader(self):
        name = wait_until(self.find_leader, 60)
        assert name, "precondition: a coordinator leads within 60 s"
        return name


def start_namespace_cluster(**options):
    """Needs root. The disks are in a tmpfs that is private to the new mount namespace."""
    enter_namespaces()
    directory = tempfile.mkdtemp(prefix="paulimesh-stress-")
    run_shell(f"mount -t tmpfs none {directory}")
    atexit.register(save_daemon_logs, Path(directory, "cluster"))
    return NamespaceCluster(BINARY, f"{directory}/cluster", **options)
