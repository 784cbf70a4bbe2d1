# Bug 73: fixed
"""A plain Neel quench of the Hubbard model meets its tolerance with a value that is outside it.

The reference is the state vector of the same Trotter circuit on the 2x4 lattice with periodic rows of 4 sites.
All 12 steps must be trusted, and each error must be within the tolerance and the bar.

With --control the tolerance is 0.005, which selects a finer cutoff.
"""

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job
from openfermion import FermionOperator, get_sparse_operator
from scipy.linalg import expm

SITE_COUNT, SITE, INTERACTION, TIME_STEP, STEP_COUNT = 8, 6, 1, 0.1, 12
BOND_LAYERS = [[(0, 1), (2, 3), (4, 5), (6, 7)], [(1, 2), (3, 0), (5, 6), (7, 4)], [(0, 4), (1, 5), (2, 6), (3, 7)]]

hopping_unitary = np.eye(2**SITE_COUNT)
for bonds in BOND_LAYERS:
    terms = [FermionOperator(f"{first}^ {second}", -1) for bond in bonds for first, second in (bond, bond[::-1])]
    hopping_unitary = expm(-1j * TIME_STEP * get_sparse_operator(sum(terms), SITE_COUNT).toarray()) @ hopping_unitary
occupations = np.arange(2**SITE_COUNT)[:, None] >> np.arange(SITE_COUNT)[::-1] & 1
interaction_phases = np.exp(-1j * TIME_STEP * INTERACTION * occupations @ occupations.T)
amplitudes = np.zeros((2**SITE_COUNT, 2**SITE_COUNT), complex)  # Indexed by the spin-up and spin-down occupations.
amplitudes[0b10100101, 0b01011010] = 1
exact_values = []
for _ in range(STEP_COUNT):
    amplitudes = interaction_phases * (hopping_unitary @ amplitudes @ hopping_unitary.T)
    exact_values.append(occupations[:, SITE] @ np.abs(amplitudes) ** 2 @ occupations[:, SITE])

result = run_job(
    {
        "model": {
            "type": "hubbard",
            "size": [2, 4],
            "boundary": "periodic",
            "interaction": INTERACTION,
            "time_step": TIME_STEP,
            "steps": STEP_COUNT,
        },
        "observable": {"quantity": "double_occupancy", "site": SITE},
        "accuracy": {"tolerance": 0.005 if IS_CONTROL else 0.0065},
    }
)
exit_with_verdict(check_trusted_values(result, exact_values, min_trusted_count=STEP_COUNT))
