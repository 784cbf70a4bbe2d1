# Bug 191: fixed
"""A tolerance job drops most of its steps and blames `max_terms`, although no operator can reach that limit.

Only 6 of the 12 spins are coupled, so the operator has at most 4,095 terms. The job stops with 397 of 6,144.
With --control the model omits the idle spins.
"""

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

SITE_COUNT = 6 if IS_CONTROL else 12
STEP_COUNT = 30

model = {"type": "ising", "sites": SITE_COUNT, "bonds": [[site, site + 1] for site in range(5)], "field": [1, 0, 0.5]}
job = {
    "model": model | {"time_step": 0.3, "steps": STEP_COUNT},
    "initial_states": ["01" * (SITE_COUNT // 2)],
    "observable": {"quantity": "spin", "site": 2},
}
exact_values = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
result = run_job(job | {"accuracy": {"tolerance": 1e-3, "max_terms": 6144}})
print("peak_stored_term_count", result["statistics"]["peak_stored_term_count"])
exit_with_verdict(check_trusted_values(result, exact_values, min_trusted_count=STEP_COUNT))
