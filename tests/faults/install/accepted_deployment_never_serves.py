# Bug 148: fixed
"""`credentials` and `machine start --background` exit with 0 for deployment files whose daemons can never work.

Cases: `listen` is a host name (etcd needs an address), `memory` is no size, and `host` is an IPv6 address with the
default `listen`. A case passes if a command rejects the file, or if the worker comes up. Needs root for private network
and mount namespaces. Control: the corrected values.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment_helpers import CONTROL_ROLES, IS_CONTROL, Client, run_binary, wait_until

if "--inside" not in sys.argv:
    sys.exit(subprocess.run(["unshare", "--net", "--mount", sys.executable, *sys.argv, "--inside"]).returncode)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
hosts_file = tempfile.NamedTemporaryFile("w")  # noqa: SIM115 - the bind mount needs it until the exit
print("127.0.0.1 localhost n01", file=hosts_file, flush=True)
subprocess.run(["mount", "--bind", hosts_file.name, "/etc/hosts"], check=True)
CASES = [
    ({"listen": "n01"}, {"listen": "127.0.0.1"}),
    ({"memory": "80%"}, {"memory": "300MiB"}),
    ({"host": "::1"}, {"host": "::1", "listen": "::"}),
]
failed_cases = []
for faulty_fields, corrected_fields in CASES:
    fields = corrected_fields if IS_CONTROL else faulty_fields
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "deployment.json"
        machine = {
            "name": "n1",
            "host": "127.0.0.1",
            "roles": CONTROL_ROLES,
            "data_directory": "data",
            "threads": 1,
            "memory": "300MiB",
            **fields,
        }
        path.write_text(json.dumps({"machines": [machine]}))
        if (
            run_binary("credentials", path).returncode
            or run_binary("machine", "init", path, "--name", "n1").returncode
            or run_binary("machine", "start", path, "--name", "n1", "--background").returncode
        ):
            continue
        try:
            client = Client(Path(directory) / "credentials/cluster.json")
            if not wait_until(lambda client=client: client.get_worker_states() == {"n1": "up"}, 15):
                failed_cases.append(fields)
        finally:
            run_binary("machine", "stop", path, "--name", "n1")
subprocess.run(["umount", "/etc/hosts"], check=True)
print(f"accepted with exit code 0, but without a worker after 15 s: {failed_cases}")
sys.exit(1 if failed_cases else 0)
