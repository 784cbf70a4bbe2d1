# Bug 211: fixed
"""A 1/r^3 Ising chain of 20 spins misses a tolerance with 200,000 terms that 34befef met with 4,481.

Each spin has 19 bonds and so counts as a hub, although the farthest is 1.5e-4 of the nearest.
With --control the chain has 19 spins.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

SITE_COUNT = 19 if IS_CONTROL else 20

bonds = [
    [site, site + distance, distance**-3] for distance in range(1, SITE_COUNT) for site in range(SITE_COUNT - distance)
]
result = run_job(
    {
        "model": {"type": "ising", "sites": SITE_COUNT, "bonds": bonds, "field": 1, "time_step": 0.05, "steps": 20},
        "initial_states": ["0" * SITE_COUNT],
        "observable": {"quantity": "spin", "site": SITE_COUNT // 2},
        "accuracy": {"tolerance": 0.003, "max_terms": 200000},
    }
)
stop_reason = result["points"][0]["stop_reason"]
print(f"stop_reason {stop_reason} with {result['statistics']['peak_stored_term_count']} stored terms")
exit_with_verdict(stop_reason == "tolerance")
