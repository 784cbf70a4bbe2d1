# Bug 69: fixed
"""The 12x12 Hubbard model meets its tolerance with a double occupancy of 0.036 where it is exactly 0.

The state is a ferromagnet with one hole, rotated from z to x by quadratic `prepare` gates. H is SU(2) symmetric, so no
site is ever doubly occupied. The correction's reference drops all covariances between the two spins of a prepared
state, and takes it for a paramagnet. For the same reason the correction of <Sx> is 0 for free fermions, although the
manual says that the reference is exact for quadratic gates.

With --control both states point along z.
"""

import math

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

SITE_COUNT, HOLE_SITE, STEP_COUNT = 144, 78, 8


def build_spin_rotation(site_count):
    angle = 0 if IS_CONTROL else math.pi / 4
    return {
        "gates": [
            {
                "pauli": " ".join(
                    [
                        f"{first}{site}",
                        *(f"Z{qubit}" for qubit in range(site + 1, site + site_count)),
                        f"{last}{site + site_count}",
                    ]
                ),
                "angle": sign * angle,
            }
            for site in range(site_count)
            for first, last, sign in (("X", "Y", 1), ("Y", "X", -1))
        ]
    }


exact_point, point = run_job(
    {
        "model": {
            "type": "hubbard",
            "size": [2, 3],
            "interaction": 0,
            "time_step": 0.1,
            "steps": 6,
            "occupations": "neel",
        },
        "prepare": build_spin_rotation(6),
        "observable": {"quantity": "spin", "site": 1, "axis": "z" if IS_CONTROL else "x"},
        "truncation": {"cutoff": [0, 0.01]},
    }
)["points"]
required_corrections = np.subtract(exact_point["values"][0], point["values"][0])
print("free fermions: corrections", np.round(point["corrections"][0], 4), "required", required_corrections.round(4))
is_reference_exact = np.allclose(point["corrections"][0], required_corrections, atol=1e-3)

result = run_job(
    {
        "model": {
            "type": "hubbard",
            "size": [12, 12],
            "boundary": "periodic",
            "interaction": 8,
            "time_step": 0.05,
            "steps": STEP_COUNT,
            "order": 2,
            "occupations": {"up": [site for site in range(SITE_COUNT) if site != HOLE_SITE], "down": []},
        },
        "prepare": build_spin_rotation(SITE_COUNT),
        "observable": {"quantity": "double_occupancy", "site": HOLE_SITE},
        "accuracy": {"tolerance": 0.01},
    }
)
for field in ("values", "uncorrected_values"):
    print(f"ferromagnet: {field}", np.round(result["points"][0][field][0], 4))
exit_with_verdict(check_trusted_values(result, np.zeros(STEP_COUNT)) and is_reference_exact)
