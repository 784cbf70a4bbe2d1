# Bug 190: fixed
"""A derivative is many bars and several tolerances off with `stop_reason: tolerance`, in a circuit without a hub.

The circuit prepares a GHZ state of n qubits and applies rz(phase) to each, so <X...X> = cos(n phase). The value's bar
has the unseen error, but the derivative's bar has its derivative only at a hub.
With --control the register has 6 qubits.
"""

import math

from job_runner import IS_CONTROL, exit_with_verdict, run_job


def check_derivative(qubit_count, phase, tolerance):
    qubits = range(qubit_count)
    gates = [{"gate": "h", "qubits": [0]}, *({"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in qubits[:-1])]
    gates += [{"pauli": f"Z{qubit}", "parameter": "phase"} for qubit in qubits]
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": gates},
        "observable": [{"pauli": " ".join(f"X{qubit}" for qubit in qubits), "coefficient": 1}],
        "initial_states": ["0" * qubit_count],
        "parameters": [{"phase": phase}],
        "gradient": True,
        "accuracy": {"tolerance": tolerance, "max_terms": 300000},
    }
    (point,) = run_job(job)["points"]
    derivative, bar = point["gradients"][0]["phase"], point["gradient_errors"][0]["phase"]
    exact_derivative = -qubit_count * math.sin(qubit_count * phase)
    error = abs(derivative - exact_derivative)
    print(
        f"stop_reason {point['stop_reason']}: {derivative:.6f} +- {bar:.2g}, exact {exact_derivative:.6f}; the error "
        f"is {error / tolerance:.1f} x the tolerance and {error / bar:.1f} x the bar"
    )
    return error <= bar + 1e-12


cases = [(30, 1 / 300, 1e-3), (80, 1 / 800, 1e-2), (80, 0.01875, 3e-3)]
verdicts = [check_derivative(6 if IS_CONTROL else count, *others) for count, *others in cases]
exit_with_verdict(all(verdicts))
