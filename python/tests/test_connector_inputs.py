"""Qiskit, OpenFermion and pandas objects whose names, units or labels must not change a value."""

import numpy as np
import openfermion
import pandas as pd
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, Gate, InverseModifier, Parameter, PowerModifier, library
from qiskit.quantum_info import SparsePauliOp, Statevector, random_hermitian
from qiskit.synthesis import QDrift
from scipy.linalg import expm
from test_circuits import assert_matches_statevector

import paulimesh
from paulimesh.estimator import Estimator

MODIFIERS = {
    "square": [PowerModifier(2)],
    "negative_power": [PowerModifier(-3)],
    "root": [PowerModifier(0.5)],
    "inverse": [InverseModifier()],
    "control": [ControlModifier(1)],
    "controlled_square": [PowerModifier(2), ControlModifier(1, 0)],
    "inverse_control_square": [InverseModifier(), ControlModifier(1), PowerModifier(2)],
}


def make_custom_gate(name):
    definition = QuantumCircuit(2, name=name, global_phase=0.3)
    definition.h(0)
    definition.rzz(0.7, 0, 1)
    return definition.to_gate()


BASE_GATES = {name: make_custom_gate(name) for name in ("id", "rx", "u", "c3sx", "rcccx", "measure", "unitary")} | {
    "weak_unitary": library.UnitaryGate(expm(-1e-5j * random_hermitian(4, seed=2).data)),
    "permutation": library.PermutationGate([1, 2, 0]),
}


@pytest.mark.parametrize("modifiers", MODIFIERS.values(), ids=MODIFIERS)
@pytest.mark.parametrize("gate", BASE_GATES.values(), ids=BASE_GATES)
def test_annotated_gate(gate, modifiers):
    operation = AnnotatedOperation(gate, modifiers)
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    assert_matches_statevector(circuit)


WEAK_GATES = {
    "unitary": BASE_GATES["weak_unitary"],
    "three_qubit_unitary": library.UnitaryGate(expm(-1e-5j * random_hermitian(8, seed=2).data)),
    "hamiltonian": library.HamiltonianGate(SparsePauliOp(["XY", "ZI"]).to_matrix(), 1e-5),
    "root": AnnotatedOperation(library.RXXGate(2e-5), PowerModifier(0.5)),
}


@pytest.mark.parametrize("modifiers", ["inverse", "control", "controlled_square", "inverse_control_square"])
@pytest.mark.parametrize("gate", WEAK_GATES.values(), ids=WEAK_GATES)
def test_wide_annotated_gate_keeps_small_angles(gate, modifiers):
    layer = Gate("layer", 7, [])
    layer.definition = QuantumCircuit(7)
    layer.definition.append(gate, range(gate.num_qubits, 0, -1))
    operation = AnnotatedOperation(layer, MODIFIERS[modifiers])
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    assert_matches_statevector(circuit)


def test_integer_power_of_a_wide_permutation_has_only_swaps():
    circuit = QuantumCircuit(24)
    circuit.x(22)
    circuit.append(library.PermutationGate(np.roll(range(24), 1)).power(2, annotated=True), circuit.qubits)
    assert paulimesh.run(paulimesh.build_job(circuit, "Z0", cutoff=1e-3)).values[0, 0, 0] == -1


def test_qdrift_is_the_sample_of_its_definition():
    circuit = QuantumCircuit(2)
    hamiltonian = SparsePauliOp(["XX", "ZI", "IY"], [1, 0.7, 0.4])
    circuit.append(library.PauliEvolutionGate(hamiltonian, 1, synthesis=QDrift(seed=1)), [0, 1])
    for _ in range(2):
        assert_matches_statevector(circuit, circuit.data[0].operation.definition)


def test_exponentials_share_the_tolerance():
    step = QuantumCircuit(1)
    step.append(library.PauliEvolutionGate(SparsePauliOp(["X", "Z"]), 0.1), [0])
    circuit = QuantumCircuit(1)
    for _ in range(300):
        circuit.append(step, [0])
    job = paulimesh.build_job(circuit, {"Y0": 100}, cutoff=1e-2) | {"truncation": {"cutoff": 0}}
    state = Statevector(expm(-30j * SparsePauliOp(["X", "Z"]).to_matrix()) @ [1, 0])
    expected = state.expectation_value(SparsePauliOp("Y", 100)).real
    assert paulimesh.run(job).values[0, 0, 0] == pytest.approx(expected, abs=1e-2)


def test_estimator_accepts_a_parameter_name_with_a_tab():
    circuit = QuantumCircuit(1)
    circuit.rx(Parameter("$\theta$"), 0)
    values = Estimator().run([(circuit, "Z", [[0.3], [0.4]])]).result()[0].data.evs
    np.testing.assert_allclose(values, np.cos([0.3, 0.4]))


@pytest.mark.parametrize("make_points", [pd.Series, lambda point: pd.DataFrame([point])], ids=["series", "frame"])
def test_pandas_parameters_are_read_by_label(make_points):
    circuit = QuantumCircuit(2)
    circuit.rx(Parameter("a"), 0)
    circuit.rx(Parameter("b"), 1)
    job = paulimesh.build_job(circuit, "Z0", cutoff=0, parameters=make_points({"b": 0.9, "a": 0.1}))
    assert paulimesh.run(job).values[0, 0, 0] == pytest.approx(np.cos(0.1))


def test_parts_of_a_circuit_have_the_parameter_order_of_the_whole():
    cost, mixer = QuantumCircuit(1), QuantumCircuit(1)
    cost.rz(Parameter("gamma"), 0)
    mixer.rx(Parameter("beta"), 0)
    job = paulimesh.build_job([cost, mixer], "Z0", cutoff=0, parameters=[0.1, 0.9])
    assert job["parameters"] == [{"beta": 0.1, "gamma": 0.9}]


@pytest.mark.parametrize("unit", [1, 1e-19, 1e-60, 1e60])
def test_openfermion_coefficients_in_any_unit(unit):
    circuit = QuantumCircuit(2)
    circuit.x(0)
    operator = openfermion.InteractionOperator(0, np.diag([3 * unit, unit]), np.zeros((2, 2, 2, 2)))
    assert paulimesh.run(paulimesh.build_job(circuit, operator, cutoff=0)).values[0, 0, 0] / unit == pytest.approx(3)
