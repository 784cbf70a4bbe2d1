# Bug 68: fixed
"""A field that changes no value makes a tolerance job report values that are 16 tolerances off as trusted.

One spin in the state + has weak ZZ bonds to 143 spins in the state 0, so <X0> = cos(2 x 143 x coupling x time). A field
along Z on those 143 spins commutes with H and with X0. It raises the largest rotation rate, which shortens the
correction's horizon to 7 of 1,000 steps. The correction then holds 1% of the error, and the bar takes it for all of it.
The job has one product state and no `prepare`.

With --control the field is 0. The job then needs a finer cutoff, so accuracy.max_terms bounds its time in both modes.
"""

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

BATH_SIZE, COUPLING, TIME_STEP, STEP_COUNT = 143, 2e-5, 0.1, 1000
FIELD = 0 if IS_CONTROL else 3.5

terms = [{"pauli": f"Z0 Z{site}", "coefficient": COUPLING} for site in range(1, BATH_SIZE + 1)]
terms += [{"pauli": f"Z{site}", "coefficient": FIELD} for site in range(1, BATH_SIZE + 1)]
result = run_job(
    {
        "model": {
            "type": "hamiltonian",
            "qubits": BATH_SIZE + 1,
            "terms": terms,
            "time_step": TIME_STEP,
            "steps": STEP_COUNT,
        },
        "initial_states": ["+" + "0" * BATH_SIZE],
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "accuracy": {"tolerance": 0.01, "max_terms": 3000},
    }
)
times = TIME_STEP * np.arange(1, STEP_COUNT + 1)
exit_with_verdict(check_trusted_values(result, np.cos(2 * BATH_SIZE * COUPLING * times)))
