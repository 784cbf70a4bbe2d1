# Bug 86: fixed
"""A large potential makes `fermi_sea` treat distinct levels as degenerate, so the initial state is silently wrong.

One fermion is confined to 8 of 12 sites by a wall in the first step. Levels count as degenerate within 1e-10 of the
largest row norm, so a wall of 1e12 gives the uniform mixture of all 8 levels in place of the ground state.
The densities must be those of the ground state; a rejection of the job is a fault too.

With --control the wall is 1e8.
"""

import numpy as np
from job_runner import IS_CONTROL, exit_with_verdict, run_job

WALL = 1e8 if IS_CONTROL else 1e12

model = {
    "type": "hubbard",
    "size": [1, 12],
    "interaction": 0,
    "time_step": 0.1,
    "steps": 2,
    "output_steps": [0],
    "potentials": [{"values": [WALL * (site >= 8), 0]} for site in range(12)],
    "occupations": {"fermi_sea": {"up": 1, "down": 0}},
}
result = run_job({"model": model, "observable": {"quantity": "density", "site": "all"}, "truncation": {"cutoff": 0}})
if result is None:
    exit_with_verdict(False)
densities = np.array([point["values"][0][0] for point in result["points"]], dtype=float)
exact = np.pad(2 / 9 * np.sin(np.pi * np.arange(1, 9) / 9) ** 2, (0, 4))
print("densities", densities.round(4), "exact", exact.round(4))
exit_with_verdict(np.allclose(densities, exact, atol=1e-3))
