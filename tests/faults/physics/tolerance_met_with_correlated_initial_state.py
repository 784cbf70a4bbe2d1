# Bug 66: fixed
"""A tolerance job reports `stop_reason: tolerance` for values that are 100 tolerances off.

One spin in the state + has weak Ising bonds to 400 spins in a GHZ state, so <X0> = cos(2 x 400 x coupling x time). The
first-order terms Y0 Zi have the value 0, and the second-order terms X0 Zi Zj are truncated at all compared cutoffs. The
correction exists at every repetition, but its product of blocks gives <Zi Zj> = 0 for 1, so the bar sees nothing.

With --control the 400 spins are in the product state 00..0, which has the same exact values. It needs a finer cutoff,
so accuracy.max_terms bounds its time in both modes.
"""

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

BATH_SIZE, COUPLING, TIME_STEP, STEP_COUNT = 400, 1e-3, 0.1, 20

job = {
    "model": {
        "type": "ising",
        "sites": BATH_SIZE + 1,
        "bonds": [[0, site] for site in range(1, BATH_SIZE + 1)],
        "coupling": COUPLING,
        "time_step": TIME_STEP,
        "steps": STEP_COUNT,
    },
    "initial_states": ["+" + "0" * BATH_SIZE],
    "observable": [{"pauli": "X0", "coefficient": 1}],
    "accuracy": {"tolerance": 0.01, "max_terms": 50000},
}
if not IS_CONTROL:
    gates = [{"gate": "cx", "qubits": [site, site + 1]} for site in range(1, BATH_SIZE)]
    job["prepare"] = {"gates": [{"gate": "h", "qubits": [1]}, *gates]}
times = TIME_STEP * np.arange(1, STEP_COUNT + 1)
exit_with_verdict(check_trusted_values(run_job(job), np.cos(2 * BATH_SIZE * COUPLING * times)))
