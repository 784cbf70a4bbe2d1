# Bug 75: fixed
"""The half-step run of `trotter_error` can stop early, and the result then has null Trotter errors but no warning.

The job reports `stop_reason: tolerance` and trusts all steps, so nothing tells the user to raise `max_terms`. The
half-step run's own bars and stop reason appear nowhere. Each result must have a number in `trotter_errors` for each
of the 10 steps, and a warning must name the half-step run if only that one misses the tolerance.

The limits at which only the half-step run stops depend on the error bars, so several are tried, and at least one of
them must have that effect. With --control `max_terms` is 100,000, which suffices for both runs.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

STEP_COUNT = 10
LIMITS = [(1.3e-3, 5000), (1.4e-2, 3300), (1.55e-2, 3300), (1.7e-2, 3300), (2e-2, 3300), (2e-2, 4000)]

is_correct = True
has_trigger = IS_CONTROL
for tolerance, max_term_count in LIMITS:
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
            "accuracy": {
                "tolerance": tolerance,
                "trotter_error": True,
                "max_terms": 100000 if IS_CONTROL else max_term_count,
            },
        }
    )
    if result is None:
        exit_with_verdict(False)
    (point,) = result["points"]
    trotter_errors = (point.get("trotter_errors") or [[]])[0]
    print(
        f"tolerance {tolerance}: stop_reason {point['stop_reason']}, warning {result.get('warning')}, "
        f"trusted_repetitions {point['trusted_repetitions']}, the last trotter_errors {trotter_errors[-3:]}"
    )
    is_complete = len(trotter_errors) == STEP_COUNT and None not in trotter_errors
    is_correct &= is_complete
    has_trigger |= point["stop_reason"] == "tolerance" and "half-step run" in result.get("warning", "")
if not has_trigger:
    print("with no entry of LIMITS did a warning name only the half-step run; choose other limits")
exit_with_verdict(is_correct and has_trigger)
