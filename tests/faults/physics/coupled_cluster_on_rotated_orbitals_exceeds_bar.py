# Bug 411: fixed
"""UCC doubles on a slightly rotated Slater determinant meet their tolerance and are up to 8 bars off.

`prepare` holds Givens rotations between the occupied and the virtual orbitals. The reference is a state vector. With
--control, the same rotations start the circuit instead.
"""

from coupled_cluster import OCCUPIED_COUNT, compute_exact_value, list_gates
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job


def list_givens_rotations(qubit_count, angle):
    for i in range(OCCUPIED_COUNT):
        for a in range(OCCUPIED_COUNT + i % 2, qubit_count, 2):
            parity_factors = [f"Z{qubit}" for qubit in range(i + 1, a)]
            for letters, sign in (("XY", 1), ("YX", -1)):
                yield {
                    "pauli": " ".join([f"{letters[0]}{i}", f"{letters[1]}{a}", *parity_factors]),
                    "angle": sign * angle,
                }


is_correct = True
for qubit_count, amplitude, tolerance in ((12, 0.035, 1e-3), (10, 0.051, 1e-2)):
    rotations, gates = list(list_givens_rotations(qubit_count, 0.01)), list(list_gates(qubit_count, amplitude))
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": rotations + gates if IS_CONTROL else gates},
        "observable": [{"pauli": "Z0 Z1", "coefficient": 1}],
        "initial_states": [("1" * OCCUPIED_COUNT).ljust(qubit_count, "0")],
        "accuracy": {"tolerance": tolerance, "max_terms": 20000},
    }
    if not IS_CONTROL:
        job["prepare"] = {"gates": rotations}
    is_correct &= check_trusted_values(run_job(job), [compute_exact_value(rotations + gates, qubit_count, [0, 1])])
exit_with_verdict(is_correct)
