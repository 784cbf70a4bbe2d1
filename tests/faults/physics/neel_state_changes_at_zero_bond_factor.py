# Bug 201: fixed
"""`"neel"` silently becomes another state when a listed bond's factor is exactly 0.

The manual takes the sublattices from "the graph of the `bonds`". The fix of bug 180 omits bonds of factor 0, and starts
each remaining component by the parity of its lowest index. In a scan of a ladder's rung coupling, the rungs are
antiparallel at 1e-9 and parallel at 0. With --control the factor is 1e-12 instead of 0.
"""

import json
import sys

from cluster_helpers import run_locally


def compute_rung_correlation(rung_factor):
    legs = [[site, site + 1] for site in (0, 1, 2, 4, 5, 6)]
    rungs = [[site, site + 4, rung_factor] for site in range(4)]
    job = {
        "model": {"type": "heisenberg", "sites": 8, "bonds": legs + rungs, "time_step": 0.1, "steps": 2},
        "initial_states": ["neel"],
        "observable": {"quantity": "spin_correlation", "sites": [0, 4]},
        "truncation": {"cutoff": 1e-8},
    }
    exit_code, _, _, output, errors = run_locally(job)
    assert exit_code == 0, errors
    return json.loads(output)["points"][0]["values"][0][-1]


factor = 1e-12 if "--control" in sys.argv else 0
expected, actual = compute_rung_correlation(1e-9), compute_rung_correlation(factor)
has_fault = abs(actual - expected) > 1e-6
print(
    "FAULT:" if has_fault else "OK:", f"<S0 S4> is {expected:.4f} at the rung factor 1e-9, and {actual:.4f} at {factor}"
)
sys.exit(1 if has_fault else 0)
