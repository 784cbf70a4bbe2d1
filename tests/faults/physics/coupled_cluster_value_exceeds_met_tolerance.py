# Bug 331: fixed
"""An occupation after a unitary coupled-cluster (UCC doubles) circuit meets its tolerance and is several bars off.

All spin-conserving double excitations of four electrons act on the Hartree-Fock state, each as its eight Jordan-Wigner
rotations. There is no gradient, hub or limit. The reference is a state vector. With --control the amplitude is 0.
"""

from coupled_cluster import OCCUPIED_COUNT, compute_exact_value, list_gates
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

is_correct = True
for qubit_count, amplitude, tolerance in ((10, 0.055, 1e-3), (12, 0.045, 1e-3)):
    gates = list(list_gates(qubit_count, 0 if IS_CONTROL else amplitude))
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": gates},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": [("1" * OCCUPIED_COUNT).ljust(qubit_count, "0")],
        "accuracy": {"tolerance": tolerance},
    }
    is_correct &= check_trusted_values(
        run_job(job), [compute_exact_value(gates, qubit_count, [0])], min_trusted_count=1
    )
exit_with_verdict(is_correct)
