# Bug 103: fixed
"""The time to read a `hamiltonian` model is quadratic in its term count, so `submit` fails for a large one.

With 400,000 terms (20 MB; the limits are 1e7 terms and 256 MiB), the coordinator's parse outlasts the client's timeout,
and `submit` reports that no coordinator responds. With --control, the same terms are the gates of a circuit.
"""

import itertools
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster_helpers import BINARY, LocalCluster

TERM_COUNT, QUBIT_COUNT = 400_000, 144
SUBMIT_TIMEOUT_SECONDS = 60

strings = [
    "Z{} Z{} Z{}".format(*qubits)
    for qubits in itertools.islice(itertools.combinations(range(QUBIT_COUNT), 3), TERM_COUNT)
]
job = {
    "initial_states": ["0" * QUBIT_COUNT],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "truncation": {"cutoff": 1e-3},
}
if "--control" in sys.argv:
    job |= {"qubits": QUBIT_COUNT, "circuit": {"gates": [{"pauli": pauli, "angle": 0.002} for pauli in strings]}}
else:
    job["model"] = {
        "type": "hamiltonian",
        "qubits": QUBIT_COUNT,
        "time_step": 0.1,
        "steps": 1,
        "terms": [{"pauli": pauli, "coefficient": 0.01} for pauli in strings],
    }

with (
    tempfile.TemporaryDirectory() as directory,
    LocalCluster("--workers", "2", "--threads", "1", "--memory", "2G") as cluster,
):
    job_path = Path(directory, "job.json")
    job_path.write_text(json.dumps(job))
    start_time = time.monotonic()
    try:
        process = subprocess.run(
            [BINARY, "submit", job_path, "--cluster", cluster.directory / "cluster.json"],
            capture_output=True,
            text=True,
            timeout=SUBMIT_TIMEOUT_SECONDS,
        )
        exit_code, message = process.returncode, process.stderr.strip()
    except subprocess.TimeoutExpired:
        exit_code, message = None, f"no job id within {SUBMIT_TIMEOUT_SECONDS} s"
    seconds = time.monotonic() - start_time
print(f"submit of {TERM_COUNT} terms: exit code {exit_code} after {seconds:.1f} s {message}")
sys.exit(0 if exit_code == 0 else 1)
