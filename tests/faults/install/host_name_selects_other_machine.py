# Bug 147: fixed
"""`machine start` and `machine stop` select the first entry whose `host` has the host name's first label, despite an
exact match.

On the host n01.rack2 they select n01.rack1: `machine stop` exits with 0 and leaves the daemons running, and
`machine start`, as the systemd unit calls it, starts the other machine's daemons. Needs root for private UTS,
network and mount namespaces. Control: the first labels differ.
"""

import json
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment_helpers import IS_CONTROL, run_binary

if "--inside" not in sys.argv:
    sys.exit(subprocess.run(["unshare", "--uts", "--net", "--mount", sys.executable, *sys.argv, "--inside"]).returncode)


def list_running_machines(directory):
    names = []
    for path in directory.glob("data/*/processes.json"):
        command_line_path = Path(f"/proc/{json.loads(path.read_text())['pid']}/cmdline")
        if command_line_path.exists() and str(directory) in command_line_path.read_text():
            names.append(path.parent.name)
    return names


other_host, own_host = "n00.rack1" if IS_CONTROL else "n01.rack1", "n01.rack2"
with tempfile.TemporaryDirectory() as temporary_directory:
    directory = Path(temporary_directory)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (directory / "hosts").write_text(f"127.0.0.1 localhost\n127.0.1.1 {other_host}\n127.0.1.2 {own_host}\n")
    subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)
    socket.sethostname(own_host)
    path = directory / "deployment.json"
    path.write_text(
        json.dumps(
            {
                "defaults": {"data_directory": "data", "threads": 1, "memory": "300MiB"},
                "machines": [{"host": other_host, "roles": ["etcd", "coordinator", "worker"]}, {"host": own_host}],
            }
        )
    )
    assert run_binary("credentials", path).returncode == 0
    try:
        run_binary("machine", "start", path, "--name", own_host, "--background")
        stop_exit_code = run_binary("machine", "stop", path).returncode
        running_after_stop = list_running_machines(directory)
        run_binary("machine", "stop", path, "--name", own_host)
        run_binary("machine", "start", path, "--background")
        running_after_start = list_running_machines(directory)
    finally:
        for name in (other_host, own_host):
            run_binary("machine", "stop", path, "--name", name)
    print(
        f"on {own_host}: `machine stop` exited with {stop_exit_code} and left {running_after_stop} running; "
        f"`machine start` started {running_after_start}"
    )
    sys.exit(0 if not running_after_stop and running_after_start == [own_host] else 1)
