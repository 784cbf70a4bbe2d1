# Bug 84: fixed
"""A triangular lattice with a periodic extent of 2 is silently built as an open one, and lacks bonds.

The manual lists [r+1, c-1] among the neighbors, and says that two sites share at most one bond. With two periodic rows,
the bond from [1, c] to [0, c-1] joins a pair that has no other bond, but it is omitted. The script compares the
built-in lattice with a list of the manual's bonds, by the energy of the polarized state and the Heisenberg dynamics of
a magnon. A rejection of the job is a fault too.

With --control the lattice has 3 rows.
"""

import numpy as np
from job_runner import IS_CONTROL, exit_with_verdict, run_job

ROW_COUNT, COLUMN_COUNT, TIME_STEP, STEP_COUNT = (3 if IS_CONTROL else 2), 3, 0.04, 50
SITE_COUNT = ROW_COUNT * COLUMN_COUNT

bonds = {
    tuple(sorted((row * COLUMN_COUNT + column, (row + row_shift) % ROW_COUNT * COLUMN_COUNT + column + column_shift)))
    for row in range(ROW_COUNT)
    for column in range(COLUMN_COUNT)
    for row_shift, column_shift in ((0, 1), (1, 0), (1, -1))
    if 0 <= column + column_shift < COLUMN_COUNT
}
magnon_hamiltonian = np.zeros((SITE_COUNT, SITE_COUNT))
for first, second in bonds:
    magnon_hamiltonian[[first, second], [second, first]] += 0.5
    magnon_hamiltonian[[first, second], [first, second]] -= 0.5
energies, vectors = np.linalg.eigh(magnon_hamiltonian)
exact_density = abs((vectors * np.exp(-1j * energies * TIME_STEP * STEP_COUNT) @ vectors.T)[0, 0]) ** 2

model = {
    "type": "heisenberg",
    "lattice": "triangular",
    "size": [ROW_COUNT, COLUMN_COUNT],
    "boundary": ["periodic", "open"],
    "time_step": TIME_STEP,
    "steps": STEP_COUNT,
    "order": 2,
}
result = run_job(
    {
        "model": model,
        "initial_states": ["0" * SITE_COUNT, "1" + "0" * (SITE_COUNT - 1)],
        "observables": [{"quantity": "energy"}, {"quantity": "density", "site": 0}],
        "truncation": {"cutoff": 0},
    }
)
if result is None:
    exit_with_verdict(False)
bond_count = 4 * result["points"][0]["values"][0][-1]
density = result["points"][1]["values"][1][-1]
print(f"bond count from the energy: {bond_count:.3f}, expected {len(bonds)}")
print(f"density at site 0 and time {TIME_STEP * STEP_COUNT}: {density:.4f}, exact {exact_density:.4f}")
exit_with_verdict(abs(bond_count - len(bonds)) < 1e-6 and abs(density - exact_density) < 1e-3)
