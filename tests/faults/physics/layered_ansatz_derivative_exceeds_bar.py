# Bug 210: fixed
"""An ansatz on a regular graph meets its tolerance with a derivative that is 5 to 7 bars off.

The circuit is ry(tilt) on all qubits but two, then rzz(angle) on a ring with `reach` neighbors on either side, in five
equal layers, so <X0 X20> = Re((cos angle + i cos tilt sin angle)^(2 reach))^2. No qubit is a hub.
With --control `reach` is 1.
"""

import math

from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT = 40
LAYER_COUNT = 5
MEASURED_QUBITS = (0, 20)


def check_derivative(reach, angle, tilt, tolerance):
    reach = 1 if IS_CONTROL else reach
    qubits = range(QUBIT_COUNT)
    gates = [{"pauli": f"Y{qubit}", "parameter": "tilt"} for qubit in qubits if qubit not in MEASURED_QUBITS]
    bonds = [f"Z{qubit} Z{(qubit + distance) % QUBIT_COUNT}" for distance in range(1, reach + 1) for qubit in qubits]
    gates += [{"pauli": bond, "parameter": "angle", "scale": 1 / LAYER_COUNT} for bond in bonds] * LAYER_COUNT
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


exit_with_verdict(all([check_derivative(3, 1 / 15, 1.2, 0.03), check_derivative(6, 1 / 30, 0.1, 0.03)]))
