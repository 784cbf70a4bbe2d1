"""Job fields and reference values from Qiskit objects."""

import numpy as np
from qiskit.quantum_info import SparsePauliOp, Statevector, pauli_basis


def list_terms(operator):
    return [
        {"pauli": " ".join(map("{}{}".format, letters, qubits)), "coefficient": coefficient.real}
        for letters, qubits, coefficient in operator.to_sparse_list()
    ]


def make_random_problem(qubit_count, seed=0):
    """Return an observable with all Pauli strings, and the job fields for it and for random product states."""
    generator = np.random.default_rng(seed)
    observable = SparsePauliOp(pauli_basis(qubit_count), generator.normal(size=4**qubit_count) / 2**qubit_count)
    states = ["".join(generator.choice(list("01+-rl"), qubit_count)) for _ in range(12)]
    return observable, {"qubits": qubit_count, "observable": list_terms(observable), "initial_states": states}


def compute_values(circuit, observable, states, state_type=Statevector):
    """Return values[state][repetition] for one repetition. Qiskit's labels are little-endian."""
    return [[state_type.from_label(state[::-1]).evolve(circuit).expectation_value(observable).real] for state in states]
