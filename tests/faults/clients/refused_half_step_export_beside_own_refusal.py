# Bug 233: fixed
"""A refused half-step run has no operator if another point's own run is refused too.

The fix of bug 208 selects a half-step run only if the job's error is that of such a run. `--point` beyond the last
point also exits with 0, and writes a half-step operator. With --control, the job has only the first point, and the
range is not checked. Uses the helpers of tests/faults/clients.
"""

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

observables = [{"quantity": "spin_correlation", "sites": [0, 1]}, {"quantity": "spin", "site": 1, "axis": "x"}]
job = {
    "model": {"type": "heisenberg", "size": [2, 3], "field": 0.7, "time_step": 0.15, "steps": 4, "order": 2},
    "initial_states": ["01+-rl"],
    "observables": observables[:1] if IS_CONTROL else observables,
    "prepare": {"gates": [{"pauli": "Y0", "angle": 0.4}, {"gate": "cx", "qubits": [0, 1]}]},
    "accuracy": {"tolerance": 0.01, "trotter_error": True},
    "truncation": {"max_weight": 3},
    "resources": {"partitions": 1, "partition_capacity": 200},
}
with LocalCluster() as cluster:
    result = cluster.run_json_command("submit", cluster.write_job("job.json", job), "--wait", "--quiet")
    assert result["state"] == "refused", result["state"]
    assert ("half_time_step" in result["error"]) == IS_CONTROL, result["error"]
    first_export = cluster.run_command("export", result["id"], "--point", 0)
    excess_export = cluster.run_command("export", result["id"], "--point", len(result["points"]))

report_verdict(
    first_export.returncode != 0 or (not IS_CONTROL and excess_export.returncode == 0),
    f"--point 0 exits with {first_export.returncode} {first_export.stderr.strip()!r}; "
    f"--point {len(result['points'])}, which is out of range, exits with {excess_export.returncode}",
)
