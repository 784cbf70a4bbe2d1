# Bug 417: fixed
"""A J1-J2 honeycomb Ising quench misses its tolerance with 1e5 terms. 2263c22 meets it with 725.

With --control, next_coupling is 0.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

model = {"type": "ising", "lattice": "honeycomb", "size": [6, 6], "boundary": "periodic", "field": 3}
result = run_job(
    {
        "model": model | {"next_coupling": 0 if IS_CONTROL else 0.2, "time_step": 0.05, "steps": 6},
        "initial_states": ["0" * 36],
        "observable": {"quantity": "spin", "site": 20},
        "accuracy": {"tolerance": 0.01, "max_terms": 100000},
    }
)
stop_reason = result["points"][0]["stop_reason"]
print(f"stop_reason {stop_reason}, peak_stored_term_count {result['statistics']['peak_stored_term_count']}")
exit_with_verdict(stop_reason == "tolerance")
