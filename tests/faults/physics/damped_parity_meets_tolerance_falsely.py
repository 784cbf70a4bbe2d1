# Bug 410: fixed
"""Under amplitude damping, a product of 6 to 12 Z factors meets its tolerance with the value 0, up to 50 bars off.

With --control, the same circuits have the cutoff 0, which checks the closed form.
"""

import math

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

is_correct = True
for qubit_count, gate_name, layer_count, repeat, gamma, state, tolerance in [
    (6, "cz", 100, 1, 0.01, "+", 0.01),
    (10, "s", 10, 1, 0.2, "m", 0.01),
    (10, None, 10, 1, 0.2, "+", 0.01),
    (8, None, 100, 1, 0.03, "+", 0.03),
    (10, "cz", 1, 100, 0.06, "+", 0.1),
]:
    qubits = list(range(qubit_count))
    operands = {"cz": [[qubit, qubit + 1] for qubit in qubits[:-1]], "s": [[qubit] for qubit in qubits], None: []}
    layer = [{"gate": gate_name, "qubits": operand} for operand in operands[gate_name]]
    layer.append({"noise": "amplitude_damping", "qubits": qubits, "gamma": gamma})
    job = {
        "qubits": qubit_count,
        "circuit": {"layers": [layer] * layer_count, "repeat": repeat},
        "observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in qubits), "coefficient": 1}],
        "initial_states": [state * qubit_count],
    }
    # The gates are diagonal, so each Z relaxes independently from 0 to 1.
    exact_values = [(1 - (1 - gamma) ** (layer_count * (index + 1))) ** qubit_count for index in range(repeat)]
    if IS_CONTROL:
        values = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
        is_correct &= all(math.isclose(*pair, abs_tol=1e-12) for pair in zip(values, exact_values, strict=True))
    else:
        is_correct &= check_trusted_values(
            run_job(job | {"accuracy": {"tolerance": tolerance}}), exact_values, min_trusted_count=repeat
        )
exit_with_verdict(is_correct)
