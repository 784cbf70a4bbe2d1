# Bug 414: fixed
"""Bug 410 returns if the observable also has a term on an undamped qubit: the tolerance is met, 9 to 27 bars off.

With --control, that qubit is damped too, with gamma 1e-15.
"""

import math

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

DAMPED_COUNT, LAYER_COUNT, GAMMA = 16, 30, 0.15
is_correct = True
for angle, settings in [
    (1e-5, {"truncation": {"cutoff": [1e-3, 1e-4, 1e-5], "tolerance": 0.1}}),
    (1e-5, {"accuracy": {"tolerance": 0.1, "max_work": 9}}),
    (1e-7, {"accuracy": {"tolerance": 0.1, "max_work": 9}}),
]:
    qubits = list(range(DAMPED_COUNT))
    layer = [
        {"pauli": f"X{DAMPED_COUNT}", "angle": angle},
        {"noise": "amplitude_damping", "qubits": qubits, "gamma": GAMMA},
    ]
    if IS_CONTROL:
        layer.append({"noise": "amplitude_damping", "qubits": [DAMPED_COUNT], "gamma": 1e-15})
    strings = [" ".join(f"Z{qubit}" for qubit in qubits), f"Z{DAMPED_COUNT}"]
    job = {
        "qubits": DAMPED_COUNT + 1,
        "circuit": {"layers": [layer] * LAYER_COUNT},
        "observable": [{"pauli": string, "coefficient": 1} for string in strings],
        "initial_states": ["+" * DAMPED_COUNT + "0"],
    }
    exact_value = (1 - (1 - GAMMA) ** LAYER_COUNT) ** DAMPED_COUNT + math.cos(LAYER_COUNT * angle)
    is_correct &= check_trusted_values(run_job(job | settings), [exact_value])
exit_with_verdict(is_correct)
