# Bug 67: fixed
"""More initial states switch the correction off, and the job then meets its tolerance with values 58 tolerances off.

One spin in the state + has weak Ising bonds to 143 spins along Z, so <X0> = cos(2 x coupling x magnetization x time).
All states are product states. With 1,000 of them the reference's tables exceed 512 MiB, so there is no correction, and
the bar misses the 10,153 truncated terms X0 Zi Zj of one sign. The result has no warning.

With --control the job has only the first state.
"""

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

BATH_SIZE, COUPLING, TIME_STEP, STEP_COUNT = 143, 2e-3, 0.1, 20

generator = np.random.default_rng(1)
states = ["+" + "0" * BATH_SIZE]
states += ["+" + "".join(generator.choice(["0", "1"], BATH_SIZE)) for _ in range(0 if IS_CONTROL else 999)]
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
        "initial_states": states,
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "accuracy": {"tolerance": 0.01, "max_terms": 8000},
    }
)
print("has corrections:", "corrections" in result["points"][0])
times = TIME_STEP * np.arange(1, STEP_COUNT + 1)
exit_with_verdict(check_trusted_values(result, np.cos(2 * BATH_SIZE * COUPLING * times)))
