# Bug 131: fixed
"""If a compiled circuit exceeds `--memory`, the refusal's `required_count` is in bytes instead of terms.

`required_count` must be a lower bound on the terms that the job needs, so it cannot exceed 4**QUBIT_COUNT. The error
has no field for the unit. `--control` uses 10 steps, and gets its refusal for `partition_capacity`.
"""

import json

from capacity_helpers import IS_CONTROL, exit_with_verdict
from cluster_helpers import run_locally

QUBIT_COUNT = 8
STEP_COUNT = 10 if IS_CONTROL else 5000
job = {
    "model": {
        "type": "ising",
        "size": [1, QUBIT_COUNT],
        "field": {"values": [1 + 1e-5 * step for step in range(STEP_COUNT)]},
        "time_step": 0.1,
        "steps": STEP_COUNT,
    },
    "initial_states": ["0" * QUBIT_COUNT],
    "observable": {"quantity": "spin", "site": 3},
    "truncation": {"cutoff": 1e-6},
}
if IS_CONTROL:
    job["resources"] = {"partition_capacity": 2}
exit_code, _, _, output, errors = run_locally(job, "--threads", "1", "--memory", "32MiB")
assert exit_code == 3, f"precondition: exit code {exit_code} is no refusal: {errors}"
assert output, f"precondition: the refusal has no result: {errors}"
error = json.loads(output)["error"]
exit_with_verdict(
    error["required_count"] > 4**QUBIT_COUNT,
    f"required_count is {error['required_count']} for {4**QUBIT_COUNT} possible terms: {error['message']}",
)
