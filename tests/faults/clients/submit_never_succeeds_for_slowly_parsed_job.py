# Bug 103: fixed
"""`submit` always fails for a valid job that a coordinator parses for over 15 s, although the job is accepted and runs.

The client's response timeout is fixed, and each retry is parsed again before the request id is looked up. So neither a
long --timeout nor the --request-id of the message gives the job's id. A `hamiltonian` model takes time
quadratic in its terms to parse; TERM_COUNT is far below the limit of 1.6e7.
With --control the job has 20,000 terms.
"""

import random
import time

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

TERM_COUNT = 20_000 if IS_CONTROL else 260_000

generator = random.Random(1)
terms = [
    {"pauli": " ".join(f"Z{qubit}" for qubit in generator.sample(range(60), 4)), "coefficient": 1e-3}
    for _ in range(TERM_COUNT)
]
with LocalCluster() as cluster:
    path = cluster.write_job(
        "molecule.json",
        {
            "model": {"type": "hamiltonian", "qubits": 60, "time_step": 0.05, "steps": 1, "terms": terms},
            "initial_states": ["0" * 60],
            "observable": [{"pauli": "Z0", "coefficient": 1}],
            "truncation": {"cutoff": 1e-3},
        },
    )
    start_time = time.monotonic()
    completed = cluster.run_command("submit", path, timeout_seconds=300)
    seconds = time.monotonic() - start_time
    states = [status["state"] for status in cluster.run_json_command("jobs")["jobs"]]
    size_mib = path.stat().st_size / 2**20

report_verdict(
    completed.returncode != 0,
    f"submit of {TERM_COUNT} terms ({size_mib:.0f} MiB) exits with {completed.returncode} after {seconds:.0f} s: "
    f"{completed.stderr.strip()!r}; the cluster lists jobs in the states {states}",
)
