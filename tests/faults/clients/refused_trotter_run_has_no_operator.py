# Bug 55: fixed
"""If the half-step run of `accuracy.trotter_error` is refused, `export --point` of the refusal's `point` fails.

The error names the point (run index modulo the point count), but the operator is stored under the run index.
With --control the capacity is so low that the point's own run is refused.
"""

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

job = {
    "model": {"type": "heisenberg", "size": [2, 3], "field": 0.7, "time_step": 0.15, "steps": 4, "order": 2},
    "initial_states": ["01+-rl"],
    "observables": [{"quantity": "spin_correlation", "sites": [0, 1]}],
    "prepare": {"gates": [{"pauli": "Y0", "angle": 0.4}, {"gate": "cx", "qubits": [0, 1]}]},
    "accuracy": {"tolerance": 0.01, "trotter_error": True},
    "truncation": {"max_weight": 3},
    "resources": {"partitions": 1, "partition_capacity": 30 if IS_CONTROL else 200},
}
with LocalCluster() as cluster:
    result = cluster.run_json_command("submit", cluster.write_job("job.json", job), "--wait", "--quiet")
    assert result["state"] == "refused", result["state"]
    point = result["points"][0]
    is_main_run_finished = point["finished"] or point["stop_reason"] is not None  # A refused run has no `stop_reason`.
    assert is_main_run_finished != IS_CONTROL, (
        f"the main run has finished {point['finished']} and stop_reason {point['stop_reason']}"
    )
    completed = cluster.run_command("export", result["id"], "--point", result["error"]["point"])

report_verdict(
    completed.returncode not in (0, 3),
    f"refused at point {result['error']['point']}; export of that point exits with "
    f"{completed.returncode} {completed.stderr.strip()!r}",
)
