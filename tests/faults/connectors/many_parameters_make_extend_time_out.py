# Bug 108: fixed
"""The time of `extend` and `result` is quadratic in the parameter count, so `extend` fails with 115,200 parameters.

That is one parameter for each qubit and layer of a circuit with 288 qubits and 400 layers. `extend` must exit with 0
within 15 s. With --control, the same gates share 10 parameters.
"""

import subprocess
import sys
import time

from cluster_helpers import BINARY, LocalCluster

GATE_COUNT = 288 * 400
EXTEND_TIMEOUT_SECONDS = 15
parameter_count = 10 if "--control" in sys.argv else GATE_COUNT
gates = [{"pauli": "XY"[index % 2] + "0", "parameter": f"w[{index % parameter_count}]"} for index in range(GATE_COUNT)]
with LocalCluster("--workers", "2", "--threads", "1", "--memory", "1G") as cluster:
    job_id = cluster.submit_job(
        {
            "qubits": 1,
            "circuit": {"gates": gates, "repeat": 2},
            "initial_states": ["0"],
            "parameters": [{f"w[{index}]": 0.1 for index in range(parameter_count)}],
            "checkpoint": {"keep_operator": True},
            "observable": [{"pauli": "Z0", "coefficient": 1}],
            "truncation": {"cutoff": 0},
        }
    )
    assert cluster.wait_for_job(job_id, 60)["state"] == "succeeded"
    start_time = time.monotonic()
    try:
        process = subprocess.run(
            [BINARY, "extend", job_id, "--repeat", "3", "--cluster", cluster.directory / "cluster.json"],
            capture_output=True,
            text=True,
            timeout=EXTEND_TIMEOUT_SECONDS,
        )
    except subprocess.TimeoutExpired:
        sys.exit(f"extend with {parameter_count} parameters has not exited after {EXTEND_TIMEOUT_SECONDS} s")
    seconds = time.monotonic() - start_time
print(
    f"extend with {parameter_count} parameters: exit code {process.returncode} after {seconds:.1f} s "
    f"{process.stderr[:70]}"
)
sys.exit(0 if process.returncode == 0 else 1)
