# Bug 189: fixed
"""Truncated branches of amplitude damping are in no unseen error, so a tolerance is met with a wrong value.

The parity Z...Z of a GHZ state of n qubits is (1 + (1 - 2p)^n) / 2 after each qubit has decayed with probability p.
With --control the state is 0...0, for which the correction's reference is exact.
"""

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

REPETITION_COUNT = 20


def check_parity(qubit_count, gamma, tolerance):
    qubits = list(range(qubit_count))
    job = {
        "qubits": qubit_count,
        "circuit": {
            "gates": [{"noise": "amplitude_damping", "qubits": qubits, "gamma": gamma}],
            "repeat": REPETITION_COUNT,
        },
        "observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in qubits), "coefficient": 1}],
        "initial_states": ["0" * qubit_count],
        "accuracy": {"tolerance": tolerance, "max_terms": 100000},
    }
    exact_values = [1.0] * REPETITION_COUNT
    if not IS_CONTROL:
        ladder = [{"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in qubits[:-1]]
        job["prepare"] = {"gates": [{"gate": "h", "qubits": [0]}, *ladder]}
        exact_values = [
            (1 + (1 - 2 * (1 - gamma) ** count) ** qubit_count) / 2 for count in range(1, REPETITION_COUNT + 1)
        ]
    return check_trusted_values(run_job(job), exact_values)


exit_with_verdict(all([check_parity(30, 1.6e-4, 1e-3), check_parity(80, 1.9e-4, 1e-2)]))
