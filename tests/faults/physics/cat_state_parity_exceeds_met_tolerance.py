# Bug 188: fixed
"""A parity oscillation meets its tolerance with a value that is over 30 tolerances off and has the wrong sign.

The circuit is ry(0.6), a CNOT ladder, and rz(phase) on each of n qubits, so <X...X> = sin(0.6) cos(n phase). The unseen
error evaluates the truncated branches before the ry, where they are 0, and no qubit is a hub.
With --control the ry and the ladder are in `prepare`.
"""

import math

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

TILT = 0.6


def check_parity(qubit_count, phase, tolerance):
    qubits = range(qubit_count)
    preparation = [{"gate": "ry", "qubits": [0], "angles": [TILT]}]
    preparation += [{"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in qubits[:-1]]
    phases = [{"pauli": f"Z{qubit}", "angle": phase} for qubit in qubits]
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": preparation + phases},
        "observable": [{"pauli": " ".join(f"X{qubit}" for qubit in qubits), "coefficient": 1}],
        "initial_states": ["0" * qubit_count],
        "accuracy": {"tolerance": tolerance, "max_terms": 60000},
    }
    if IS_CONTROL:
        job |= {"prepare": {"gates": preparation}, "circuit": {"gates": phases}}
    return check_trusted_values(run_job(job), [math.sin(TILT) * math.cos(qubit_count * phase)])


exit_with_verdict(all([check_parity(80, 0.01875, 0.003), check_parity(80, 0.00125, 0.03)]))
