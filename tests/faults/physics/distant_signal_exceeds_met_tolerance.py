# Bug 871: fixed
"""Term budgets meet the tolerance 0.01 for an Ising chain with the value 0, although the exact value reaches 0.11.

A symmetry keeps the value at 0 until the signal of the last spin arrives. All budgets lose the strings that carry it,
and the reference has no value for them.

With --control the circuit ends before the signal arrives.
"""

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job
from spin_state_vector import compute_exact_values

QUBIT_COUNT, ANGLE = 14, 0.3

paulis = [f"Z{site} Z{site + 1}" for site in range(QUBIT_COUNT - 1)] + [f"X{site}" for site in range(QUBIT_COUNT)]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": [{"pauli": pauli, "angle": ANGLE} for pauli in paulis], "repeat": 15 if IS_CONTROL else 50},
    "initial_states": ["+" * (QUBIT_COUNT - 1) + "0"],
    "observable": [{"pauli": "Z4", "coefficient": 1}],
    "accuracy": {"tolerance": 0.01, "max_terms": 1e4},
}
exit_with_verdict(check_trusted_values(run_job(job), compute_exact_values(job), min_trusted_count=15))
