# Bug 74: fixed, slow
"""A tolerance job drops most of its steps and blames `max_terms`, although no operator can reach that limit.

A chain of 9 spins has 4^9 - 1 = 262,143 strings, which is 1/76 of the default `max_terms` of 2e7, and cutoff 0 solves
the job exactly in a few seconds. The job still returns null for 44 of 60 steps, with `stop_reason: max_terms`.
It must return 60 trusted values, each within the tolerance of the value at cutoff 0.

With --control, `max_terms` is 1e9, which disables the extrapolation of the growth.
"""

import numpy as np
from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT, STEP_COUNT, TOLERANCE, DEFAULT_MAX_TERMS = 9, 60, 1e-3, 20_000_000

job = {
    "model": {"type": "ising", "size": [1, QUBIT_COUNT], "field": [1, 0, 0.5], "time_step": 0.2, "steps": STEP_COUNT},
    "initial_states": ["0" * QUBIT_COUNT],
    "observable": {"quantity": "spin", "site": 3},
}
exact_values = np.array(run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0], dtype=float)
assert exact_values.shape == (STEP_COUNT,)
assert np.isfinite(exact_values).all(), f"cutoff 0 gives {exact_values}"
result = run_job(job | {"accuracy": {"tolerance": TOLERANCE} | ({"max_terms": 1e9} if IS_CONTROL else {})})
if result is None:
    exit_with_verdict(False)
(point,) = result["points"]
print(f"stop_reason {point['stop_reason']}, warning {result.get('warning')!r}")
print(
    f"{point['values'][0].count(None)} of {STEP_COUNT} values are null; peak_stored_term_count "
    f"{result['statistics']['peak_stored_term_count']}, default max_terms {DEFAULT_MAX_TERMS}"
)
errors = np.abs(np.array(point["values"][0], dtype=float) - exact_values)  # A null value gives NaN.
trusted_count, matching_count = point["trusted_repetitions"][0], np.count_nonzero(errors <= TOLERANCE)
print(
    f"of {STEP_COUNT} values, {trusted_count} are trusted and {matching_count} are within {TOLERANCE} of the "
    f"value at cutoff 0"
)
exit_with_verdict(point["stop_reason"] == "tolerance" and trusted_count == matching_count == STEP_COUNT)
