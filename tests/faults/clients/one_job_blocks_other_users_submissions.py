# Bug 103: fixed
"""One request of one user blocks every large submission of the other users for as long as it is parsed.

A `hamiltonian` model takes time quadratic in its terms to parse (about 10 minutes for 1e6), holds the only slot for
large jobs meanwhile, and is not stopped when its client disconnects or its token is revoked. Another user's 12x12
Hubbard ramp of 400 steps then cannot be submitted. With --control the first user's job has 20,000 terms.
"""

import json
import random
import time

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

TERM_COUNT = 20_000 if IS_CONTROL else 1_000_000

generator = random.Random(1)
terms = [
    {"pauli": " ".join(f"Z{qubit}" for qubit in generator.sample(range(100), 4)), "coefficient": 1e-3}
    for _ in range(TERM_COUNT)
]
text = json.dumps(
    {
        "model": {"type": "hamiltonian", "qubits": 100, "time_step": 0.05, "steps": 1, "terms": terms},
        "initial_states": ["0" * 100],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 1e-3},
    }
)
ramp = {
    "model": {
        "type": "hubbard",
        "size": [12, 12],
        "interaction": {"values": [step / 100 for step in range(400)]},
        "time_step": 0.001,
        "steps": 400,
    },
    "observable": {"quantity": "density", "site": [6, 6]},
    "truncation": {"cutoff": 1e-2},
}
with LocalCluster() as cluster:
    alice = cluster.run_json_command("token", "issue", "alice", "--json")
    bob_config = cluster.write_config("bob.json", cluster.config["coordinators"], cluster.issue_token("bob"))
    alice_status = cluster.send_request(
        cluster.find_leader_index(), "POST", "/v1/jobs", text, alice["token"], timeout_seconds=10
    )[0]
    assert cluster.run_command("token", "revoke", alice["id"]).returncode == 0
    start_time = time.monotonic()
    completed = cluster.run_command(
        "submit", cluster.write_job("ramp.json", ramp), "--timeout", 60, config_path=bob_config, timeout_seconds=200
    )
    seconds = time.monotonic() - start_time

report_verdict(
    completed.returncode != 0,
    f"alice sent {len(text) / 2**20:.0f} MiB (HTTP status {alice_status}), disconnected and was revoked; bob's submit "
    f"--timeout 60 exits with {completed.returncode} after {seconds:.0f} s: {completed.stderr.strip()!r}",
)
