# Bug 1060: fixed, slow
"""A spin correlation of an attractive Hubbard quench exceeds the bar of a term budget, whose strings are long.

With --control, the budget is 16 times smaller, and its strings are shorter.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

STATE_VECTOR_VALUE = -0.11881707725

model = {"type": "hubbard", "size": [3, 4], "interaction": -6, "time_step": 0.025, "steps": 24}
job = {
    "model": model | {"occupations": {"up": [2, 5, 7, 8, 10], "down": [1, 3, 4, 6, 9, 11]}},
    "observable": {"quantity": "spin_correlation", "sites": [3, 7]},
    "accuracy": {"max_terms": 40_000 if IS_CONTROL else 640_000},
}
(point,) = run_job(job)["points"]
error, bar = abs(point["estimates"][0][-1] - STATE_VECTOR_VALUE), point["errors"][0][-1]
print(f"with the truncation {point['truncation']}, the last step errs by {error:.2g}, which is {error / bar:.2f} bars")
exit_with_verdict(error <= bar)
