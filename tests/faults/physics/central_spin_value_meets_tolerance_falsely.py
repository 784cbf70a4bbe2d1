# Bug 307: fixed
"""A central spin's value meets the tolerance 0.01 and is 5 tolerances and 5 error bars off.

Spin 0 starts with Y = 1, precesses by 0.37 radians through unequal rzz gates with 60 spins in 0, is rotated by ry(0.3),
and precesses by 0.32 radians. A last layer of X0 Zj gates commutes with the observable X0. `--control` omits it.
"""

import math

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

BATH_SPIN_COUNT = 60
FIRST_ANGLE, ROTATION_ANGLE, SECOND_ANGLE = 0.37, 0.3, 0.32
COUPLINGS = [0.9 + 0.2 * (index + 0.5) / BATH_SPIN_COUNT for index in range(BATH_SPIN_COUNT)]


def build_bonds(axis, total_angle):
    return [
        {"pauli": f"{axis}0 Z{index + 1}", "angle": total_angle * coupling / sum(COUPLINGS)}
        for index, coupling in enumerate(COUPLINGS)
    ]


layers = [build_bonds("Z", FIRST_ANGLE), [{"pauli": "Y0", "angle": ROTATION_ANGLE}], build_bonds("Z", SECOND_ANGLE)]
if not IS_CONTROL:
    layers.append(build_bonds("X", 0.05))
job = {
    "qubits": BATH_SPIN_COUNT + 1,
    "circuit": {"layers": layers},
    "observable": [{"pauli": "X0", "coefficient": 1}],
    "initial_states": ["r" + "0" * BATH_SPIN_COUNT],
    "accuracy": {"tolerance": 0.01, "max_terms": 20000},
}
expected = -math.sin(FIRST_ANGLE) * math.cos(ROTATION_ANGLE) * math.cos(SECOND_ANGLE)
expected -= math.cos(FIRST_ANGLE) * math.sin(SECOND_ANGLE)
exit_with_verdict(check_trusted_values(run_job(job), [expected]))
