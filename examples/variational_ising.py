"""Minimizes the energy of a 40-qubit transverse-field Ising ring, and compares it with the exact ground state."""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.quantum_info import SparsePauliOp
from scipy.optimize import minimize

import paulimesh

QUBIT_COUNT = 40
DEPTH = 4
FIELD = 1.5

qubits = range(QUBIT_COUNT)
bonds = [(qubit, (qubit + 1) % QUBIT_COUNT) for qubit in qubits]
hamiltonian = SparsePauliOp.from_sparse_list(
    [("ZZ", bond, -1) for bond in bonds] + [("X", [qubit], -FIELD) for qubit in qubits], QUBIT_COUNT
)

ansatz = QuantumCircuit(QUBIT_COUNT)
ansatz.h(qubits)
for bond_angle, field_angle in zip(ParameterVector("bond", DEPTH), ParameterVector("field", DEPTH), strict=True):
    for bond in bonds:
        ansatz.rzz(bond_angle, *bond)
    ansatz.rx(field_angle, qubits)

job = paulimesh.build_job(ansatz, hamiltonian, cutoff=1e-8, parameters=np.full(ansatz.num_parameters, -0.3))
objective = paulimesh.Objective(job)
optimum = minimize(objective, objective.initial_values, jac=True, method="L-BFGS-B", options={"ftol": 1e-6})

# The ring is a model of free fermions with antiperiodic momenta.
momenta = np.pi * (2 * np.arange(QUBIT_COUNT) + 1) / QUBIT_COUNT
exact_energy = -np.sqrt(1 + FIELD**2 - 2 * FIELD * np.cos(momenta)).sum()
print(f"Variational energy: {optimum.fun:.6f} after {optimum.nfev} evaluations")
print(f"Exact energy: {exact_energy:.6f}")
