"""Controls a cluster that `paulimesh cluster up` started: its processes, disks, logs and client commands."""

import base64
import contextlib
import json
import os
import re
import resource
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from api_session import ApiSession
from cluster_jobs import get_binary

TIMEOUT_SECONDS = int(os.environ.get("PAULIMESH_TEST_TIMEOUT", "180"))
ETCD_RETRY_SECONDS = 30
# A repetition of these requests may have another response than the first.
ETCD_SINGLE_REQUESTS = ("kv/txn", "kv/compaction", "lease/revoke", "maintenance/transfer-leadership")
SANITIZER_REPORTS = ("ERROR: AddressSanitizer", "ERROR: LeakSanitizer", "WARNING: ThreadSanitizer", ": runtime error: ")
FILE_DAMAGES = ("flipped_bit", "torn", "missing")
CRASH_REPORTS = (*SANITIZER_REPORTS, "terminate called", "Assertion '")


def wait_until(get_value, description, timeout=TIMEOUT_SECONDS):
    """Return the first truthy result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s: {description}"
        time.sleep(0.01)
    return value


def run_binary(*arguments, exit_code=0, input_text=None, environment=None):
    process = subprocess.run(
        [get_binary(), *map(str, arguments)],
        input=input_text,
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_SECONDS,
        env={**os.environ, **(environment or {})},
        check=False,
    )
    assert process.returncode == exit_code, f"{arguments} exited with {process.returncode}: {process.stderr}"
    return process


def read_peak_resident_bytes(pid):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def is_alive(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


def is_stopped(pid: int) -> bool:
    """Return whether no thread of `pid` can run. After SIGSTOP, each first ends its current system call."""
    states = set()
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/stat"):
            with contextlib.suppress(OSError):
                states.add(path.read_text().rpartition(") ")[2][:1])
    return states <= set("TtZX")


def is_running(pid, directory):
    """Return whether `pid` is a live process of the cluster in `directory`, and not a later one with that pid."""
    try:
        return os.fsencode(directory) in Path(f"/proc/{pid}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return False


def kill_pids(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_alive, pids)), f"processes {pids} exit")


def corrupt_file(path, damage):
    """Apply `damage`, one of FILE_DAMAGES, to the file at `path`."""
    data = bytearray(path.read_bytes())
    if damage == "missing":
        path.unlink()
    elif damage == "torn":
        path.write_bytes(data[: len(data) // 2])
    else:
        data[len(data) // 2] ^= 1
        path.write_bytes(data)


class ClusterClient:
    """Client commands and API calls against any cluster.json."""

    def __init__(self, config_path):
        self.config_path = config_path
        self.api = ApiSession(config_path)
        self.config = json.loads(config_path.read_text())

    def run_command(self, *arguments, **options):
        return run_binary(*arguments, "--cluster", self.config_path, "--timeout", TIMEOUT_SECONDS, **options)

    def run_json_command(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, **options).stdout)

    def submit_job(self, job, *arguments):
        return self.run_command("submit", "-", *arguments, input_text=json.dumps(job)).stdout.strip()

    def fetch_document(self, target):
        response = self.api.send_request("GET", target)
        assert response.status == 200, response
        return response.body

    def get_status(self, job_id):
        return self.fetch_document(f"/v1/jobs/{job_id}")

    def wait_for_status(self, job_id, is_expected):
        """Return the first status that satisfies `is_expected`, and fail if the job ends first."""

        def get_expected_status():
            status = self.get_status(job_id)
            if is_expected(status):
                return status
            assert status["state"] in ("queued", "running", "paused"), f"the job ended too early: {status}"
            return None

        return wait_until(get_expected_status, f"job {job_id} has the expected status")

    def wait_for_save(self, job_id, after_layer=0):
        return self.wait_for_status(job_id, lambda status: (status["saved_layer"] or 0) > after_layer)

    def wait_for_state(self, job_id, state):
        return self.wait_for_status(job_id, lambda status: status["state"] == state)

    def wait_for_result(self, job_id, exit_code=0):
        return self.run_json_command("result", job_id, "--wait", "--quiet", exit_code=exit_code)

    def get_leader(self):
        return self.fetch_document("/v1/cluster")["leader"]

    def get_workers(self):
        return {worker["name"]: worker for worker in self.fetch_document("/v1/cluster")["workers"]}


class LocalCluster(ClusterClient):
    def __init__(self, directory, worker_count, *arguments):
        self.directory = Path(directory).resolve()
        defaults = {"--threads": 1, "--memory": "1GiB"}
        options = [text for name, value in defaults.items() if name not in arguments for text in (name, value)]
        try:
            self.start_processes("--workers", worker_count, *options, *arguments)
        except (AssertionError, subprocess.TimeoutExpired):
            with contextlib.suppress(AssertionError):
                self.stop_processes()
            raise
        super().__init__(self.directory / "cluster.json")

    def start_processes(self, *arguments, exit_code=0):
        return run_binary("cluster", "up", "--directory", self.directory, *arguments, exit_code=exit_code)

    def stop_processes(self):
        run_binary("cluster", "down", "--directory", self.directory)

    def get_processes(self):
        return {entry["name"]: entry for entry in json.loads(self.config_path.read_text())["processes"]}

    def list_names(self, role=None):
        return [name for name, entry in self.get_processes().items() if role in (None, entry["role"])]

    def get_pid(self, name):
        return self.get_processes()[name]["pid"]

    def list_live_pids(self, names):
        return [
            pid
            for name, entry in self.get_processes().items()
            if name in names and is_running(pid := entry["pid"], self.directory)
        ]

    def kill_processes(self, *names):
        kill_pids(self.list_live_pids(names))

    @contextlib.contextmanager
    def pause_processes(self, *names):
        pids = self.list_live_pids(names)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda: all(map(is_stopped, pids)), f"{names} have stopped")
            yield
        finally:
            for pid in self.list_live_pids(names):
                os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def fill_disks(self, *names):
        """Make every write beyond the first 100 bytes of a file fail, as on a full disk."""
        pids = self.list_live_pids(names)
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (100, resource.RLIM_INFINITY))
        try:
            yield
        finally:
            for pid in self.list_live_pids(names):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))

    def erase_disk(self, name):
        shutil.rmtree(self.directory / name)

    def back_up_disk(self, name):
        """Copy the disk while its process is paused or dead."""
        backup = self.directory / "backups" / name
        shutil.rmtree(backup, ignore_errors=True)
        backup.parent.mkdir(exist_ok=True)
        command = ["cp", "--archive", "--sparse=always", self.directory / name, backup]
        wait_until(lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0, "cp succeeds")

    def restore_disk(self, name):
        self.erase_disk(name)
        subprocess.run(
            ["cp", "--archive", "--sparse=always", self.directory / "backups" / name, self.directory / name], check=True
        )

    def list_files(self, name, pattern="*"):
        """Return the complete data files of a worker."""
        return sorted(path for path in (self.directory / name / "files").glob(pattern) if not path.name.startswith("_"))

    def count_copies(self, file_name):
        return sum((self.directory / name / "files" / file_name).exists() for name in self.list_names("worker"))

    def make_daemon_tls_context(self):
        files = self.config["tls"]
        context = ssl.create_default_context(cafile=files["ca_file"])
        context.load_cert_chain(files["certificate_file"], files["key_file"])
        return context

    def call_etcd(self, path, request, member_index=0):
        url = f"{self.config['etcd_endpoints'][member_index]}/v3/{path}"
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.make_daemon_tls_context())
        opener, deadline = urllib.request.build_opener(*handlers), time.monotonic() + ETCD_RETRY_SECONDS
        while True:
            try:
                with opener.open(url, json.dumps(request).encode(), timeout=30) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                # etcd fails the requests that overlap an election.
                if error.code != 503 or path in ETCD_SINGLE_REQUESTS or time.monotonic() > deadline:
                    raise
            time.sleep(0.1)

    def read_manifests(self):
        """Return the committed checkpoints from etcd."""
        keys = {"key": b"paulimesh/checkpoints/", "range_end": b"paulimesh/checkpoints0"}
        request = {name: base64.b64encode(key).decode() for name, key in keys.items()}
        response = self.call_etcd("kv/range", request)
        return [json.loads(base64.b64decode(entry["value"])) for entry in response.get("kvs", [])]

    def get_log_path(self, name):
        return self.directory / "logs" / f"{name}.log"

    def read_events(self, event, role=None):
        lines = [line for name in self.list_names(role) for line in self.get_log_path(name).read_text().splitlines()]
        return [json.loads(line) for line in lines if f'"event":"{event}"' in line and line.endswith("}")]

    def find_crash_reports(self):
        reports = []
        for path in (self.directory / "logs").iterdir():
            text = path.read_text(errors="replace")
            reports += [f"{path}: {text[text.find(marker) :][:4000]}" for marker in CRASH_REPORTS if marker in text]
        return reports
