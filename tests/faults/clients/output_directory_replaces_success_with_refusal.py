# Bug 203: fixed
"""A waiting `submit --output-directory` replaces a succeeded result of the same job text with its own refusal.

A job waits on a small cluster. The user runs it on a larger one, into the same directory, with another --request-id.
The first command later takes that result for the result of an outdated text, and replaces it. With --control the second
command has no --request-id.
"""

import json

from client_helpers import IS_CONTROL, LocalCluster, report_verdict, wait_until

JOB = {
    "qubits": 1,
    "circuit": {
        "qasm_source": "qubit[1] q; for int i in [1:1000] { rx(0.01) q[0]; }",
        "repeat": 300,
        "output_steps": [300],
    },
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"cutoff": 0},
}

with LocalCluster(memory="100MiB") as small_cluster, LocalCluster(memory="1GiB") as large_cluster:
    path = small_cluster.write_job("jobs/quench.json", JOB)
    result_path = small_cluster.root / "results/quench.json"
    arguments = ["submit", path, "--output-directory", result_path.parent]
    small_cluster.run_on_workers("drain")  # Keeps the job waiting, as a busy cluster does.
    first_command = small_cluster.start_command(*arguments)
    try:
        assert wait_until(lambda: small_cluster.run_json_command("jobs", "--json")["jobs"], 20)
        completed = large_cluster.run_command(*arguments, *([] if IS_CONTROL else ["--request-id", "large"]))
        assert completed.returncode == 0, completed.stderr
        assert json.loads(result_path.read_text())["state"] == "succeeded"
        small_cluster.run_on_workers("undrain")
        errors = first_command.communicate(timeout=40)[1]
    finally:
        first_command.kill()
    assert small_cluster.run_json_command("jobs", "--json")["jobs"][0]["state"] == "refused"
    result = json.loads(result_path.read_text())

report_verdict(
    result["state"] != "succeeded",
    f"the succeeded result file is now {result['state']}, with the values {result['points'][0]['values']}; "
    f"the first command exited with {first_command.returncode}: {errors.splitlines()[-1]}",
)
