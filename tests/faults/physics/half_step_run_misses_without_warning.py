# Bug 75: fixed
"""The half-step run of `trotter_error` can stop early, and the result then has null Trotter errors but no warning.

The job reports `stop_reason: tolerance` and trusts all steps, so nothing tells the user to raise `max_terms`. The
half-step run's own bars and stop reason appear nowhere. The result must have a number in `trotter_errors` for each
of the 10 steps, or a warning that is not empty.

With --control `max_terms` is 40,000, which suffices for both runs.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

STEP_COUNT = 10

result = run_job(
    {
        "model": {
            "type": "hubbard",
            "size": [2, 4],
            "interaction": 4,
            "time_step": 0.05,
            "steps": STEP_COUNT,
            "order": 2,
        },
        "observable": {"quantity": "double_occupancy", "site": 1},
        "accuracy": {"tolerance": 3e-3, "trotter_error": True, "max_terms": 40000 if IS_CONTROL else 20000},
    }
)
if result is None:
    exit_with_verdict(False)
(point,) = result["points"]
trotter_errors = (point.get("trotter_errors") or [[]])[0]
print(
    f"stop_reason {point['stop_reason']}, warning {result.get('warning')}, trusted_repetitions "
    f"{point['trusted_repetitions']}, {len(trotter_errors)} trotter_errors, the last {trotter_errors[-3:]}"
)
is_complete = len(trotter_errors) == STEP_COUNT and None not in trotter_errors
exit_with_verdict(is_complete or bool(result.get("warning")))
