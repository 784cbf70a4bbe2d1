# Bug 307: fixed
"""A central spin's corrected value exceeds its error bar if the angles of a layer add up to a radian or more.

Each rotation of spins 0 and 1 is divided among 60 bath spins in 0, so the exact value is that of two spins.
"""

import math

from job_runner import check_trusted_values, exit_with_verdict, run_job

BATH_SPIN_COUNT = 60
Z_ANGLE, X_ANGLE = 0.978, 0.3


def build_bonds(pauli, total_angle):
    return [
        {"pauli": f"{pauli} Z{index + 2}", "angle": total_angle / BATH_SPIN_COUNT} for index in range(BATH_SPIN_COUNT)
    ]


x_bonds = [
    bond | {"angle": {"parameter": "a", "scale": -2 / BATH_SPIN_COUNT, "offset": bond["angle"]}}
    for bond in build_bonds("X0", X_ANGLE)
]
job = {
    "qubits": BATH_SPIN_COUNT + 2,
    "circuit": {"layers": [build_bonds("Z0 Y1", math.pi / 2), build_bonds("Z0", Z_ANGLE), x_bonds]},
    "observable": [{"pauli": "Y0 Z1", "coefficient": 1}],
    "initial_states": ["r+" + "0" * BATH_SPIN_COUNT],
    "truncation": {"cutoff": [0.004, 0.002, 0.001]},
    "parameters": [{"a": 0}],
    "gradient": True,
    "symmetry": False,
}
# The first layer maps Y0 Z1 and X0 Z1 to themselves, with the value 0, and Z0 Z1 to -X1.
exit_with_verdict(check_trusted_values(run_job(job), [math.sin(X_ANGLE)], point_index=-1))
