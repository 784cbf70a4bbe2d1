# Bug 220: fixed
"""After Ctrl-C in `cluster up`, both `cluster up` and `cluster down` refuse the directory as another host's.

A stopped local cluster is started again, and the command gets SIGINT as soon as it has started the first etcd member.
That member runs on, unrecorded, and locks its database. Both commands then exit with "the cluster runs on another host
or in another container", naming this host, until somebody finds the process and kills it.

`cluster up` must then succeed, and `cluster down` must leave no process. With --control, there is no SIGINT.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from deployment_helpers import BINARY, IS_CONTROL, run_binary


def list_cluster_pids():
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if os.fsencode(directory) in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids


def run_cluster_command(name):
    process = run_binary("cluster", name, "--directory", directory)
    print(f"cluster {name}: exit code {process.returncode} {process.stderr.strip()}")
    return process.returncode == 0


def interrupt_cluster_up():
    process = subprocess.Popen(
        [BINARY, "cluster", "up", "--directory", directory],
        stdout=subprocess.DEVNULL,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    start_time = time.time()
    paths = list(Path(directory).glob("logs/etcd-*.log"))
    while not IS_CONTROL and process.poll() is None:
        if any(path.stat().st_mtime > start_time for path in paths):
            process.send_signal(signal.SIGINT)
            break
        time.sleep(0.001)
    print("the first cluster up: exit code", process.wait())
    time.sleep(3)


with tempfile.TemporaryDirectory(prefix="paulimesh-operations-") as directory:
    try:
        first_start = run_binary("cluster", "up", "--directory", directory, "--workers", 2, "--memory", "300MiB")
        assert first_start.returncode == 0, first_start.stderr
        for _ in range(5):
            assert run_cluster_command("down")
            interrupt_cluster_up()
            is_correct = run_cluster_command("up")
            if not is_correct:
                break
        is_correct = run_cluster_command("down") and is_correct and not list_cluster_pids()
    finally:
        for pid in list_cluster_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.5)
sys.exit(0 if is_correct else 1)
