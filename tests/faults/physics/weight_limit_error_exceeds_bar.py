# Bug 70: fixed
"""With a weight limit, converged cutoffs are trusted although the limit causes an error of 13 tolerances.

One spin in the state + has weak Ising bonds to 143 spins in a GHZ state. `max_weight` 2 removes the 10,153 terms
X0 Zi Zj, which all have the value 1. The bar's floor of 3 S assumes at most 9 terms of one sign.

With --control `max_weight` is 3, which keeps those terms.
"""

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

BATH_SIZE, COUPLING, TIME_STEP, STEP_COUNT = 143, 1e-3, 0.1, 10

gates = [{"gate": "cx", "qubits": [site, site + 1]} for site in range(1, BATH_SIZE)]
result = run_job(
    {
        "model": {
            "type": "ising",
            "sites": BATH_SIZE + 1,
            "bonds": [[0, site] for site in range(1, BATH_SIZE + 1)],
            "coupling": COUPLING,
            "time_step": TIME_STEP,
            "steps": STEP_COUNT,
        },
        "initial_states": ["+" + "0" * BATH_SIZE],
        "prepare": {"gates": [{"gate": "h", "qubits": [1]}, *gates]},
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "truncation": {"cutoff": [1e-10, 1e-9, 1e-8, 1e-4], "max_weight": 3 if IS_CONTROL else 2, "tolerance": 2e-3},
    }
)
print("last_agreeing_step", result["convergence"][0]["last_agreeing_step"])
times = TIME_STEP * np.arange(1, STEP_COUNT + 1)
exit_with_verdict(check_trusted_values(result, np.cos(2 * BATH_SIZE * COUPLING * times)))
