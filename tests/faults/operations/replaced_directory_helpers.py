"""Replaces or deletes the directory of a running local cluster."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from deployment_helpers import SETUP_TIMEOUT_SECONDS, run_binary, wait_until
from process_helpers import is_process_alive


def run_cluster_command(action: str, directory: Path) -> None:
    options = ("--workers", 2, "--threads", 1, "--memory", "200MiB") if action == "up" else ()
    process = run_binary("cluster", action, "--directory", directory, *options)
    assert process.returncode == 0, f"`cluster {action}` exits with {process.returncode}: {process.stderr[-300:]}"


def list_pids(directory: Path, *roles: str) -> list[int]:
    entries = json.loads((directory / "cluster.json").read_text())["processes"]
    return [entry["pid"] for entry in entries if entry["role"] in roles]


def delete_directory(directory: Path, killed_roles: tuple[str, ...]) -> None:
    """Delete it while the coordinators have etcd's databases open, after the exit of the daemons of `killed_roles`."""
    command = ["ls", "-l", f"/proc/{list_pids(directory, 'coordinator')[0]}/fd"]
    assert wait_until(
        lambda: subprocess.run(command, capture_output=True, text=True).stdout.count("/snap/db") == 3,
        SETUP_TIMEOUT_SECONDS,
    )
    pids = list_pids(directory, *killed_roles)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert wait_until(lambda: not any(map(is_process_alive, pids)), SETUP_TIMEOUT_SECONDS)
    # A daemon may add a file meanwhile, and a worker creates its directory again.
    assert wait_until(
        lambda: (
            shutil.rmtree(directory, ignore_errors=True)
            or all(path.name.startswith("worker-") for path in directory.glob("*"))
        ),
        SETUP_TIMEOUT_SECONDS,
    )
