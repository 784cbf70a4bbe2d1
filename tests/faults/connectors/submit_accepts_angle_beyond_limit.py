# Bug 139: fixed
"""`submit` accepts a job whose angle exceeds the limit of 1e15, for which `run` exits with code 2.

The batch is therefore not validated as a whole: all jobs are submitted, the exit code is 0, and the invalid job fails
later on a worker. With --control, the invalid field is a qubit index, and no job is submitted.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster_helpers import BINARY, LocalCluster


def build_job(pauli, angle):
    return {
        "qubits": 1,
        "circuit": {"gates": [{"pauli": pauli, "angle": angle}]},
        "initial_states": ["0"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 0},
    }


invalid_job = build_job("X1", 0.1) if "--control" in sys.argv else build_job("X0", 1e16)
with (
    tempfile.TemporaryDirectory() as directory,
    LocalCluster("--workers", "2", "--threads", "1", "--memory", "256M") as cluster,
):
    Path(directory, "1-valid.json").write_text(json.dumps(build_job("X0", 0.1)))
    Path(directory, "2-invalid.json").write_text(json.dumps(invalid_job))
    local = subprocess.run(
        [BINARY, "run", Path(directory, "2-invalid.json")], capture_output=True, text=True, timeout=60
    )
    batch = subprocess.run(
        [BINARY, "submit", directory, "--cluster", cluster.directory / "cluster.json"],
        capture_output=True,
        text=True,
        timeout=60,
    )
    states = [cluster.wait_for_job(job["id"], 30)["state"] for job in cluster.call_api("GET", "/v1/jobs")["jobs"]]
    http_status = cluster.send_with_retries("POST", "/v1/jobs", invalid_job)[0]
print(f"run: exit code {local.returncode}: {local.stderr.strip()}")
print(
    f"submit: exit code {batch.returncode}, states of the submitted jobs {sorted(states)}; POST /v1/jobs: status "
    f"{http_status}"
)
sys.exit(0 if (batch.returncode, states, http_status) == (2, [], 400) else 1)
