# Bug 210: fixed
"""A two-layer ansatz on a regular graph meets its tolerance with a derivative that is 5 to 11 bars off.

The circuit is ry(tilt) on all qubits but two, then rzz(angle) on a ring with `reach` neighbors on either side, so
<X0 X20> = Re((cos angle + i cos tilt sin angle)^(2 reach))^2. The initial state is a product, and no qubit is a hub.
With --control `reach` is 1.
"""

import math

from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT = 40
MEASURED_QUBITS = (0, 20)


def check_derivative(reach, angle, tilt, tolerance):
    reach = 1 if IS_CONTROL else reach
    qubits = range(QUBIT_COUNT)
    gates = [{"pauli": f"Y{qubit}", "parameter": "tilt"} for qubit in qubits if qubit not in MEASURED_QUBITS]
    for distance in range(1, reach + 1):
        gates += [{"pauli": f"Z{qubit} Z{(qubit + distance) % QUBIT_COUNT}", "parameter": "angle"} for qubit in qubits]
    job = {
        "qubits": QUBIT_COUNT,
        "circuit": {"gates": gates},
        "observable": [{"pauli": "X0 X20", "coefficient": 1}],
        "initial_states": ["".join("+" if qubit in MEASURED_QUBITS else "0" for qubit in qubits)],
        "parameters": [{"angle": angle, "tilt": tilt}],
        "gradient": True,
        "accuracy": {"tolerance": tolerance, "max_terms": 60000},
    }
    (point,) = run_job(job)["points"]
    factor = complex(math.cos(angle), math.cos(tilt) * math.sin(angle))
    factor_derivative = complex(-math.sin(angle), math.cos(tilt) * math.cos(angle))
    degree = 2 * reach
    exact_derivative = 2 * (factor**degree).real * (degree * factor ** (degree - 1) * factor_derivative).real
    derivative, bar = point["gradients"][0]["angle"], point["gradient_errors"][0]["angle"]
    error = abs(derivative - exact_derivative)
    print(
        f"stop_reason {point['stop_reason']}: {derivative:.6f} +- {bar:.2g}, exact {exact_derivative:.6f}; the error "
        f"is {error / tolerance:.1f} x the tolerance and {error / bar:.1f} x the bar"
    )
    return error <= bar + 1e-12


exit_with_verdict(all([check_derivative(3, 1 / 15, 1.2, 0.003), check_derivative(6, 1 / 120, 0.5, 0.003)]))
