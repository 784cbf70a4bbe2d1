# Bug 330: fixed
"""The linear response to a rotation of all spins meets its tolerance and is 39 error bars off.

ry(t) acts on 40 spins of a ring at t near 0, and rzz gates then couple each spin to its 16 nearest ones, so there is no
hub. The derivative of X0 is the cosine of the total angle, up to the order t^2.
"""

import math

from job_runner import exit_with_verdict, run_job

QUBIT_COUNT = 40
MAX_DISTANCE = 8
TOTAL_ANGLE = 2.4

rotations = [{"pauli": f"Y{qubit}", "parameter": "t"} for qubit in range(QUBIT_COUNT)]
bonds = [
    {"pauli": f"Z{qubit} Z{(qubit + distance) % QUBIT_COUNT}", "angle": TOTAL_ANGLE / (2 * MAX_DISTANCE)}
    for qubit in range(QUBIT_COUNT)
    for distance in range(1, MAX_DISTANCE + 1)
]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"layers": [rotations, bonds]},
    "observable": [{"pauli": "X0", "coefficient": 1}],
    "initial_states": ["0" * QUBIT_COUNT],
    "parameters": [{"t": 0}, {"t": 1e-6}],
    "gradient": True,
    "accuracy": {"tolerance": 1e-3},
}
expected = math.cos(TOTAL_ANGLE)
is_correct = True
for point in run_job(job)["points"]:
    derivative, error_bar = point["gradients"][0]["t"], point["gradient_errors"][0]["t"]
    print(f"{point['parameters']}: {derivative:.6f} +- {error_bar:.1e} for {expected:.6f}, {point['stop_reason']}")
    is_correct &= abs(derivative - expected) <= error_bar and point["stop_reason"] == "tolerance"
exit_with_verdict(is_correct)
