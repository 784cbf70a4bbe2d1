# Bug 332: fixed
"""The linear response to a field in every repetition meets its tolerance and is 4.7 error bars off.

Each repetition has rzz gates from every spin of a ring to its 18 nearest ones, so there is no hub, and then ry(t / 40)
on all spins, at t = 0. The derivative of X0 is the mean cosine of the remaining angle. `--control` puts the same total
angle on the two nearest neighbors, which gives the same derivative.
"""

import math

from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT = 20
MAX_DISTANCE = 1 if IS_CONTROL else 9
REPETITION_COUNT = 40
STEP_ANGLE = 1.3 / REPETITION_COUNT

bonds = [
    {"pauli": f"Z{qubit} Z{(qubit + distance) % QUBIT_COUNT}", "angle": STEP_ANGLE / (2 * MAX_DISTANCE)}
    for qubit in range(QUBIT_COUNT)
    for distance in range(1, MAX_DISTANCE + 1)
]
rotations = [{"pauli": f"Y{qubit}", "parameter": "t", "scale": 1 / REPETITION_COUNT} for qubit in range(QUBIT_COUNT)]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": bonds + rotations, "repeat": REPETITION_COUNT},
    "observable": [{"pauli": "X0", "coefficient": 1}],
    "initial_states": ["0" * QUBIT_COUNT],
    "parameters": [{"t": 0}],
    "gradient": True,
    "accuracy": {"tolerance": 1e-2, "max_terms": 1000},
}
(point,) = run_job(job)["points"]
expected = sum(math.cos(STEP_ANGLE * lag) for lag in range(REPETITION_COUNT)) / REPETITION_COUNT
derivative, error_bar = point["gradients"][0]["t"], point["gradient_errors"][0]["t"]
print(f"tolerance 0.01: {derivative:.6f} +- {error_bar:.1e}, expected {expected:.6f}, {point['stop_reason']}")
exit_with_verdict(abs(derivative - expected) <= error_bar)
