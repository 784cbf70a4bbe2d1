# Bug 93: fixed
"""A two-qubit `UnitaryGate` whose matrix has 12 or fewer decimals makes the conversion raise Qiskit's QiskitError.

Qiskit accepts the gate, and `StatevectorEstimator` evaluates it. Matrices on one or three qubits with the same
rounding work. With --control, the matrix is not rounded.
"""

import sys

import numpy as np
from qiskit import QuantumCircuit
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import random_unitary

from paulimesh.estimator import Estimator

MATRIX_COUNT = 10
failure_count = 0
for seed in range(MATRIX_COUNT):
    matrix = random_unitary(4, seed=seed).data
    circuit = QuantumCircuit(2)
    circuit.unitary(matrix if "--control" in sys.argv else np.round(matrix, 12), [0, 1])
    expected = StatevectorEstimator().run([(circuit, "IZ")]).result()[0].data.evs
    try:
        failure_count += abs(Estimator(threads=1).run([(circuit, "IZ")]).result()[0].data.evs - expected) > 1e-9
    except Exception as error:
        failure_count += 1
        print(f"seed {seed}: {type(error).__name__}: {str(error)[:60]}")
print(f"{failure_count} of {MATRIX_COUNT} matrices failed")
sys.exit(1 if failure_count else 0)
