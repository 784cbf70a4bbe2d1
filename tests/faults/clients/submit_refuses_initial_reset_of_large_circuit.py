# Bug 207: fixed
"""`submit` calls a valid gradient job noisy: a large OpenQASM circuit with an initial reset and `output_steps`.

The fix of bug 139 reads the gates of such a circuit again, which restores the initial resets that were removed as
having no effect. With --control the circuit has 1,000 gates instead of 700,000.
"""

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

GATE_COUNT = 1000 if IS_CONTROL else 700_000
SOURCE = f"OPENQASM 3; input float a; qubit[1] q; reset q; for int i in [1:{GATE_COUNT}] {{ rx(a) q[0]; }}"
JOB = {
    "qubits": 1,
    "circuit": {"qasm_source": SOURCE, "output_steps": [1]},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"cutoff": 0},
    "parameters": [{"a": 0.1}],
    "gradient": True,
}

with LocalCluster(memory="1GiB") as cluster:
    path = cluster.write_job("job.json", JOB)
    assert cluster.run_json_command("run", path, "--quiet")["state"] == "succeeded"
    completed = cluster.run_command("submit", path, "--wait", "--quiet")

report_verdict(completed.returncode != 0, f"run succeeds; submit exits with {completed.returncode}: {completed.stderr}")
