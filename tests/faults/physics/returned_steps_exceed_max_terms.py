# Bug 283: fixed
"""A 12x12 Hubbard job with a tolerance exceeds `max_terms` several hundredfold in one step.

Step 2 is dropped while step 1 is refined, and returns at a far smaller cutoff. With a larger limit, the job is refused.
With --control the tolerance is 0.03, which step 1 meets at a coarse cutoff.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

MAX_TERM_COUNT = 10000
MAX_PEAK_TERM_COUNT = 8 * MAX_TERM_COUNT

is_correct = True
for time_step in (0.1, 0.2):
    job = {
        "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": time_step, "steps": 10},
        "observable": {"quantity": "double_occupancy", "site": [6, 6]},
        "accuracy": {"tolerance": 0.03 if IS_CONTROL else 1e-5, "max_terms": MAX_TERM_COUNT},
    }
    result = run_job(job)
    peak_term_count = result["statistics"]["peak_stored_term_count"]
    (trusted_count,) = result["points"][0]["trusted_repetitions"]
    print(f"time_step {time_step}: {peak_term_count} stored terms at the peak, {trusted_count} trusted repetitions")
    is_correct &= peak_term_count <= MAX_PEAK_TERM_COUNT and trusted_count >= 1
exit_with_verdict(is_correct)
