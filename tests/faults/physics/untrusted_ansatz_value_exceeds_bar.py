# Bug 212: fixed
"""An untrusted value of an ansatz on a regular graph of degree 12 is several bars off.

The circuit is ry(tilt) on all qubits but two, then rzz(angle) on a ring with 6 neighbors on either side, so
<X0 X20> = Re((cos angle + i cos tilt sin angle)^12)^2. With --control each qubit has 1 neighbor on either side.
"""

import math

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

QUBIT_COUNT, ANGLE, TILT = 40, 0.125, 0.1
MAX_DISTANCE = 1 if IS_CONTROL else 6
MEASURED_QUBITS = (0, 20)

qubits = range(QUBIT_COUNT)
gates = [{"pauli": f"Y{qubit}", "angle": TILT} for qubit in qubits if qubit not in MEASURED_QUBITS]
for distance in range(1, MAX_DISTANCE + 1):
    gates += [{"pauli": f"Z{qubit} Z{(qubit + distance) % QUBIT_COUNT}", "angle": ANGLE} for qubit in qubits]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": gates},
    "observable": [{"pauli": "X0 X20", "coefficient": 1}],
    "initial_states": ["".join("+" if qubit in MEASURED_QUBITS else "0" for qubit in qubits)],
}
factor = complex(math.cos(ANGLE), math.cos(TILT) * math.sin(ANGLE))
results = [run_job(job | {"accuracy": {"tolerance": 0.003, "max_terms": max_terms}}) for max_terms in (20000, 60000)]
exit_with_verdict(all(check_trusted_values(result, [(factor ** (2 * MAX_DISTANCE)).real ** 2]) for result in results))
