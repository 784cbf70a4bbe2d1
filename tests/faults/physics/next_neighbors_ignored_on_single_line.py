# Bug 85: fixed
"""`next_hopping` and `next_coupling` are silently ignored on a cubic or triangular lattice of a single line.

The manual defines next-nearest neighbors as those at the second-smallest distance, which on a line is 2. The square
lattice [1, 6] has those bonds. The same six positions as cubic [1, 1, 6] or triangular [1, 6] have none.
All three must give the density from the diagonalized hopping matrix; a rejection of a job is a fault too.

With --control `next_hopping` is 0.
"""

import numpy as np
from job_runner import IS_CONTROL, exit_with_verdict, run_job

NEXT_HOPPING = 0 if IS_CONTROL else 1


def compute_density(lattice, size):
    model = {
        "type": "hubbard",
        "lattice": lattice,
        "size": size,
        "interaction": 0,
        "time_step": 0.02,
        "steps": 50,
        "order": 2,
        "next_hopping": NEXT_HOPPING,
        "occupations": {"up": [2], "down": []},
    }
    result = run_job({"model": model, "observable": {"quantity": "density", "site": 2}, "truncation": {"cutoff": 0}})
    return result and result["points"][0]["values"][0][-1]


energies, vectors = np.linalg.eigh(-np.eye(6, k=-1) - NEXT_HOPPING * np.eye(6, k=-2), UPLO="L")
expected = abs(vectors[2] ** 2 @ np.exp(-1j * energies)) ** 2
values = {
    lattice: compute_density(lattice, size)
    for lattice, size in (("square", [1, 6]), ("cubic", [1, 1, 6]), ("triangular", [1, 6]))
}
print(f"density at site 2 and time 1: exact {expected:.6f}, computed {values}")
exit_with_verdict(all(value is not None and abs(value - expected) < 1e-3 for value in values.values()))
