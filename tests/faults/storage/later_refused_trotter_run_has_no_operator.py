# Bug 208: fixed
"""If the half-step runs of two points are refused, only the first point's operator can be exported.

`export --point` selects the half-step run only for the point that the job's error names, although the operators of
all refused runs are kept. With --control the capacity is so low that the points' own runs are refused.
Uses the helpers of tests/faults/storage.
"""

import sys

from storage_cluster import IS_CONTROL, Cluster

observable = {"quantity": "spin_correlation", "sites": [0, 1]}
job = {
    "model": {"type": "heisenberg", "size": [2, 3], "field": 0.7, "time_step": 0.15, "steps": 4, "order": 2},
    "initial_states": ["01+-rl"],
    "observables": [{**observable, "name": "first"}, {**observable, "name": "second"}],
    "prepare": {"gates": [{"pauli": "Y0", "angle": 0.4}, {"gate": "cx", "qubits": [0, 1]}]},
    "accuracy": {"tolerance": 0.01, "trotter_error": True},
    "truncation": {"max_weight": 3},
    "resources": {"partitions": 1, "partition_capacity": 30 if IS_CONTROL else 200},
}
with Cluster() as cluster:
    job_id = cluster.submit_job(job)
    result = cluster.get_result(job_id)
    assert result["state"] == "refused", result["state"]
    assert ("half_time_step" in result["error"]) != IS_CONTROL, result["error"]
    exports = [cluster.run_command("export", job_id, "--point", index) for index in range(2)]

for index, export in enumerate(exports):
    print(f"export --point {index} exits with {export.returncode} {export.stderr.strip()!r}")
sys.exit(1 if any(export.returncode != 0 for export in exports) else 0)
