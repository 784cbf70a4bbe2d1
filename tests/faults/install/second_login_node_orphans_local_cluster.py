# Bug 144: fixed
"""`cluster up` on a second host that shares the directory, as login nodes share `~/cluster`, orphans the running
cluster.

It replaces the process ids in cluster.json. On the first host, `cluster up` then fails and `cluster down` exits with 0
although the daemons keep running. `cluster down` on the second host also exits with 0 and stops nothing.
Each host is a set of network, PID and mount namespaces; needs root. Control: no command runs on the second host.
"""

import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from deployment_helpers import BINARY, IS_CONTROL


@contextlib.contextmanager
def create_host():
    """Yield a function that runs a command on a new host. All its processes end with the context."""
    process = subprocess.Popen(
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            "sh",
            "-c",
            "ip link set lo up; echo; while :; do sleep 1; done",
        ],
        stdout=subprocess.PIPE,
    )
    try:
        process.stdout.readline()
        init_pid = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().strip()
        yield lambda *command: subprocess.run(
            ["nsenter", "--target", init_pid, "--net", "--pid", "--mount", *command],
            capture_output=True,
            text=True,
            timeout=90,
        )
    finally:
        process.kill()
        process.wait()
        time.sleep(1)


with tempfile.TemporaryDirectory() as directory, create_host() as run_on_first, create_host() as run_on_second:
    up_command = [
        BINARY,
        "cluster",
        "up",
        "--directory",
        directory,
        "--workers",
        "2",
        "--memory",
        "300MiB",
        "--timeout",
        "30",
    ]
    down_command = [BINARY, "cluster", "down", "--directory", directory]
    assert run_on_first(*up_command).returncode == 0, "the first start failed"
    if not IS_CONTROL:
        print(
            f"second host: `cluster down` exits with {run_on_second(*down_command).returncode}, `cluster up` with "
            f"{run_on_second(*up_command).returncode}"
        )
    up_process = run_on_first(*up_command)
    down_exit_code = run_on_first(*down_command).returncode
    rows = [line.split() for line in run_on_first("ps", "-eo", "stat,comm").stdout.splitlines()]
    daemons = [row[1] for row in rows if row[1] in ("etcd", Path(BINARY).name) and not row[0].startswith("Z")]
    print(
        f"first host: `cluster up` exits with {up_process.returncode} ({up_process.stderr.split(';')[0].strip()}), "
        f"`cluster down` with {down_exit_code}; still running: {daemons}"
    )
    sys.exit(1 if up_process.returncode or daemons else 0)
