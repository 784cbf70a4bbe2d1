# Bug 443: fixed
"""`cluster up` of a newer release restarts dead coordinators beside the earlier workers, and no job runs any more.

So it is with dead workers beside the earlier coordinators. Needs PAULIMESH_OTHER_BINARY. The command must be refused,
and work after the `cluster down` that it names. The manual's order of a rolling upgrade must not be refused.
"""

import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

from deployment_helpers import BINARY, Client, build_job, run_binary, wait_until
from process_helpers import is_process_alive


def run_cluster_up(binary):
    options = ("--directory", directory, "--threads", 1, "--memory", "300MiB", "--workers", 2)
    return run_binary("cluster", "up", *options, binary=binary, timeout_seconds=180)


def kill_daemons(name_prefix):
    entries = json.loads(config_path.read_text())["processes"]
    pids = [entry["pid"] for entry in entries if entry["name"].startswith(name_prefix)]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert wait_until(lambda: not any(map(is_process_alive, pids)), 120)


with tempfile.TemporaryDirectory() as directory:
    config_path = Path(directory) / "cluster.json"
    client = Client(config_path)
    try:
        assert run_cluster_up(os.environ["PAULIMESH_OTHER_BINARY"]).returncode == 0
        assert run_cluster_up(BINARY).returncode == 0, "a call that starts no daemon is allowed"
        kill_daemons("coordinator")
        start = run_cluster_up(BINARY)
        if start.returncode == 0:
            print(client.run_command("result", client.submit_job(build_job()), "--wait", timeout_seconds=30).stderr)
        assert start.returncode == 1, start
        assert "cluster down" in start.stderr, start
        assert run_binary("cluster", "down", "--directory", directory).returncode == 0
        assert run_cluster_up(BINARY).returncode == 0
        kill_daemons("coordinator")
        assert run_cluster_up(shutil.copy(BINARY, directory)).returncode == 0, "another file has the same release"
        assert client.compute_results([build_job()])
    finally:
        run_binary("cluster", "down", "--directory", directory)

with tempfile.TemporaryDirectory() as directory:
    config_path = Path(directory) / "cluster.json"
    try:
        assert run_cluster_up(os.environ["PAULIMESH_OTHER_BINARY"]).returncode == 0
        kill_daemons("worker")
        start = run_cluster_up(BINARY)
        assert start.returncode == 1, start
        assert "cluster down" in start.stderr, start
        assert run_cluster_up(os.environ["PAULIMESH_OTHER_BINARY"]).returncode == 0
        for name_prefix in ("worker-0", "coordinator", "worker-1"):
            kill_daemons(name_prefix)
            start = run_cluster_up(BINARY)
            assert start.returncode == 0, start
        assert Client(config_path).compute_results([build_job()])
    finally:
        run_binary("cluster", "down", "--directory", directory)
