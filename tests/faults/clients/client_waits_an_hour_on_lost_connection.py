# Bug 178: fixed
"""`submit` waits for an hour, whatever its `--timeout`, if its connection is lost without a reset.

A firewall or NAT that has lost the connection's state drops its packets, while new connections work. The client's
probe uses another connection, succeeds, and so extends the wait on the dead one. 34befef retries after 15 s. With
--control, no packet is dropped. Needs root, iproute2 and nftables; the rule is in the script's own network namespace.
"""

import json
import re
import subprocess
import sys
import time

from cluster_helpers import BINARY, LocalCluster, enter_namespaces, run_shell

MAX_DURATION_SECONDS = 50
# The loop takes a few seconds, during which the connection is idle.
SOURCE = "OPENQASM 3.0; qubit q; int count = 0; for int i in [0:20000000] { count += 1; } rx(0.1) q;"
JOB = {
    "qubits": 1,
    "circuit": {"qasm_source": SOURCE},
    "initial_states": ["0"],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "truncation": {"cutoff": 0},
}


def find_client_port(pid):
    for line in subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines():
        if f"pid={pid}," in line:
            return int(re.search(r":(\d+)\s", line)[1])
    return None


enter_namespaces()
run_shell("ip link set lo up")
with LocalCluster("--workers", "2") as cluster:
    job_path = cluster.directory / "job.json"
    job_path.write_text(json.dumps(JOB))
    command = [BINARY, "submit", job_path, "--timeout", "30", "--cluster", cluster.directory / "cluster.json"]
    process = subprocess.Popen(command)
    while (port := find_client_port(process.pid)) is None:
        assert process.poll() is None
    start_time = time.monotonic()
    time.sleep(0.3)
    if "--control" not in sys.argv:
        run_shell("nft add table ip loss; nft 'add chain ip loss input { type filter hook input priority 0; }'")
        run_shell(f"nft add rule ip loss input tcp sport {port} drop; nft add rule ip loss input tcp dport {port} drop")
    try:
        process.wait(MAX_DURATION_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        states = [job["state"] for job in cluster.call_api("GET", "/v1/jobs")["jobs"]]
        print(f"submit still waits after {MAX_DURATION_SECONDS} s; the cluster's jobs are {states}")
        sys.exit(1)
    print(f"submit exited with {process.returncode} after {time.monotonic() - start_time:.0f} s")
sys.exit(process.returncode != 0)
