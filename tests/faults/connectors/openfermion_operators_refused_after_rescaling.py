# Bug 182: fixed
"""Valid OpenFermion operators that 34befef evaluated are refused since the conversion multiplies them by 2^400.

A `DOCIHamiltonian` raises a bare `TypeError`. A single-precision coefficient of a `MajoranaOperator`, or constant of a
`DiagonalCoulombHamiltonian`, overflows, and the operator is reported as not Hermitian. With --control, the operators
have double precision and the `DOCIHamiltonian` is a `FermionOperator`. Needs OpenFermion, and the `paulimesh` package
on PYTHONPATH.
"""

import sys

import numpy as np
import openfermion

import paulimesh

IS_CONTROL = "--control" in sys.argv
number_type = np.float64 if IS_CONTROL else np.float32
coupling = np.array([[0, 0.3], [0.3, 0]])
doci = openfermion.DOCIHamiltonian(0.1, np.array([0.1, 0.2]), coupling, coupling.copy())
cases = {
    "DOCIHamiltonian": (openfermion.get_fermion_operator(doci) if IS_CONTROL else doci, 0.2),
    "MajoranaOperator": (openfermion.MajoranaOperator((0, 1, 2, 3), number_type(0.5)), -0.5),
    "DiagonalCoulombHamiltonian": (
        openfermion.DiagonalCoulombHamiltonian(np.eye(4), np.eye(4), number_type(0.25)),
        4.25,
    ),
}
failure_count = 0
for name, (operator, expected) in cases.items():
    try:
        job = paulimesh.build_job([], operator, qubits=4, initial_states="1100", cutoff=0)
        value = paulimesh.run(job, threads=1).values[0, 0, -1]
    except (TypeError, paulimesh.InvalidInputError) as error:
        print(f"{name}: {type(error).__name__}: {error}")
        failure_count += 1
        continue
    print(f"{name}: {value}, expected {expected}")
    failure_count += abs(value - expected) > 1e-9
sys.exit(1 if failure_count else 0)
