# Bug 95: fixed
"""An OpenFermion `QuadraticHamiltonian` or `InteractionOperator` with integer arrays is refused as "unsupported".

OpenFermion's own transformations accept both. With --control, the arrays have the type float.
"""

import sys

import numpy as np
import openfermion
from qiskit import QuantumCircuit

import paulimesh

data_type = float if "--control" in sys.argv else int
hopping = np.array([[1, -1], [-1, 0]], dtype=data_type)
circuit = QuantumCircuit(2)
circuit.x(0)
failure_count = 0
for operator in (
    openfermion.QuadraticHamiltonian(hopping),
    openfermion.InteractionOperator(0, hopping, np.zeros((2, 2, 2, 2), dtype=data_type)),
):
    expected = openfermion.get_sparse_operator(operator)[2, 2].real
    try:
        value = paulimesh.run(paulimesh.build_job(circuit, operator, cutoff=0), threads=1).values[0, 0, 0]
        failure_count += abs(value - expected) > 1e-12
        print(f"{type(operator).__name__}: value {value}, expected {expected}")
    except paulimesh.InvalidInputError as error:
        failure_count += 1
        print(f"expected {expected}, got InvalidInputError: {error}")
sys.exit(1 if failure_count else 0)
