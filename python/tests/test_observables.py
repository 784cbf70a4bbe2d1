import numpy as np
import openfermion
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp, Statevector

import paulimesh

CIRCUIT = random_circuit(4, 6, seed=2)


def compute_value(observable, circuit=CIRCUIT):
    return paulimesh.run(paulimesh.build_job(circuit, observable, cutoff=0), threads=1).values.item()


@pytest.mark.parametrize(
    "observable",
    ["Z0", {"Z0": 1}, Pauli("IIZ"), SparsePauliOp("IIZ"), SparseObservable("IIZ"), openfermion.QubitOperator("Z0")],
)
def test_qubit_0_is_the_rightmost_letter_of_a_qiskit_label(observable):
    circuit = QuantumCircuit(3)
    circuit.x(0)
    assert compute_value(observable, circuit) == -1


def test_repeated_strings_identity_and_cancelling_imaginary_parts():
    observable = SparsePauliOp(["XYZI", "IIII", "XYZI", "-ZIIY"], [0.5 + 1j, 2, 0.25 - 1j, 1e-10])
    assert compute_value(observable) == pytest.approx(Statevector(CIRCUIT).expectation_value(observable), abs=1e-13)


def test_projectors():
    observable = SparseObservable.from_list([("I1+r", 0.5), ("0Z-l", -2)])
    expected = Statevector(CIRCUIT).expectation_value(SparsePauliOp.from_sparse_observable(observable))
    assert compute_value(observable) == pytest.approx(expected, abs=1e-12)


FERMION_OPERATOR = openfermion.fermi_hubbard(2, 1, 1.0, 4.0) + openfermion.FermionOperator("0^ 0", 0.7)


@pytest.mark.parametrize(
    "convert_operator",
    [
        lambda value: value,
        openfermion.jordan_wigner,
        openfermion.get_interaction_operator,
        openfermion.get_majorana_operator,
    ],
)
def test_openfermion_operator(convert_operator):
    state = Statevector(CIRCUIT).reverse_qargs().data  # OpenFermion's matrices are big-endian.
    expected = np.vdot(state, openfermion.get_sparse_operator(FERMION_OPERATOR) @ state)
    assert compute_value(convert_operator(FERMION_OPERATOR)) == pytest.approx(expected, abs=1e-12)


def test_small_fermionic_coefficient_is_kept():
    expected = 1e-9 * compute_value(openfermion.FermionOperator("0^ 0"))
    assert compute_value(openfermion.FermionOperator("0^ 0", 1e-9)) == pytest.approx(expected, rel=1e-12, abs=0)


def test_named_observables():
    job = paulimesh.build_job(QuantumCircuit(2), observables={"a": "Z0", "b": "Z1"}, initial_states="01", cutoff=0)
    assert {point.observable: point.values.item() for point in paulimesh.run(job).points} == {"a": 1, "b": -1}


@pytest.mark.parametrize(
    ("observable", "message"),
    [
        (SparsePauliOp("I" * 39 + "X", 1j), 'not Hermitian: "X0"'),
        (openfermion.FermionOperator("0^ 1"), "not Hermitian"),
        (openfermion.InteractionOperator(0, np.array([[0, 1.0], [0, 0]]), np.zeros((2,) * 4)), "not Hermitian"),
        (openfermion.QuadraticHamiltonian(np.array([[0, 1.0], [0, 0]])), "not Hermitian"),
        (openfermion.MajoranaOperator((0, 1)), "not Hermitian"),
        ({"I": 1e13, "Z0": 1j}, "not Hermitian"),
        (SparsePauliOp("ZZ"), "has 2 qubits, but the circuit has 40"),
        (SparseObservable("0" * 40), "expand to 1.1e.12 Pauli strings"),
        (np.eye(2), "unsupported observable type ndarray"),
        (openfermion.BosonOperator("0^ 0"), "BosonOperator"),
    ],
)
def test_invalid_observable(observable, message):
    with pytest.raises(paulimesh.InvalidInputError, match=message):
        paulimesh.build_job(QuantumCircuit(40), observable, cutoff=0)
