"""Qiskit, OpenFermion and pandas objects whose names, units or labels must not change a value."""

import json

import numpy as np
import openfermion
import pandas as pd
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, Gate, InverseModifier, Parameter, PowerModifier, library
from qiskit.quantum_info import SparsePauliOp, Statevector, random_hermitian
from qiskit.synthesis import QDrift
from scipy.linalg import expm
from test_circuits import assert_matches_statevector, build_random_observable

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
    for qubit in range(circuit.num_qubits):
        circuit.u(0.7 + 0.2 * qubit, 0.4 * qubit, 0, qubit)
    circuit.append(operation, circuit.qubits)
    observable = build_random_observable(4).apply_layout(None, circuit.num_qubits)
    value = paulimesh.run(paulimesh.build_job(circuit, observable, cutoff=0), threads=1).values.item()
    assert value == pytest.approx(Statevector(circuit).expectation_value(observable).real, abs=1e-10)


@pytest.mark.parametrize("qubit_count", [2, 8])
@pytest.mark.parametrize("modifiers", ["square", "control", "controlled_square"])
def test_root_of_a_global_phase(modifiers, qubit_count):
    layer = Gate("layer", qubit_count, [])
    layer.definition = QuantumCircuit(qubit_count)
    layer.definition.ry(0.4, 1)
    layer.definition.append(AnnotatedOperation(library.GlobalPhaseGate(5.3), PowerModifier(-0.3)), [])
    operation = AnnotatedOperation(layer, MODIFIERS[modifiers])
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.h(0)
    circuit.append(operation, circuit.qubits)
    circuit.append(layer, range(qubit_count))
    observable = SparsePauliOp(["IX", "IY", "ZI"], [1, 0.7, 0.3]).apply_layout(None, circuit.num_qubits)
    value = paulimesh.run(paulimesh.build_job(circuit, observable, cutoff=0), threads=1).values.item()
    assert value == pytest.approx(Statevector(circuit).expectation_value(observable).real, abs=1e-10)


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


class MatrixGate(Gate):
    def __array__(self, dtype=None, copy=None):
        return library.XXPlusYYGate(np.pi).to_matrix()


class MatrixMethodGate(Gate):
    def to_matrix(self):
        return library.XXPlusYYGate(np.pi).to_matrix()


@pytest.mark.parametrize("modifiers", [[], MODIFIERS["control"]], ids=len)
def test_opaque_gate_with_a_standard_name_is_refused(modifiers):
    operation = AnnotatedOperation(Gate("iswap", 2, []), modifiers)
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    with pytest.raises(paulimesh.InvalidInputError, match="iswap"):
        paulimesh.build_job(circuit, "Z0", cutoff=0)


@pytest.mark.parametrize("gate_class", [MatrixGate, MatrixMethodGate])
@pytest.mark.parametrize("name", ["iswap", "exchange"])
@pytest.mark.parametrize("modifiers", ["control", "inverse"])
def test_annotated_gate_that_has_only_a_matrix(gate_class, name, modifiers):
    test_annotated_gate(gate_class(name, 2, []), MODIFIERS[modifiers])


def test_estimator_binds_the_parameter_of_a_wide_annotated_matrix():
    circuit = QuantumCircuit(7)
    circuit.x(range(6))
    gate = library.HamiltonianGate(np.array([[0, 1], [1, 0]]), Parameter("t"))
    circuit.append(gate.control(6, annotated=True), circuit.qubits)
    assert Estimator().run([(circuit, "ZIIIIII", [0.3])]).result()[0].data.evs == pytest.approx(np.cos(0.6), abs=1e-10)


@pytest.mark.parametrize("qubits", [[0], [0, 1]], ids=str)
def test_reset_after_a_gate_with_numpy_qubits_is_refused(qubits):
    circuit = QuantumCircuit(2)
    circuit.reset(0)
    entry = {"gate": "x" if len(qubits) == 1 else "cx", "qubits": np.array(qubits)}
    with pytest.raises(paulimesh.InvalidInputError, match="reset"):
        paulimesh.build_job([entry, circuit], "Z0", cutoff=0)


def test_job_path_through_the_parent_of_a_symbolic_link(tmp_path):
    (tmp_path / "project/scripts").mkdir(parents=True)
    (tmp_path / "link").symlink_to("project/scripts")
    for path, state in (("job.json", "1"), ("project/job.json", "0")):
        (tmp_path / path).write_text(
            json.dumps(paulimesh.build_job([], "Z0", cutoff=0, qubits=1, initial_states=state))
        )
    assert paulimesh.run(tmp_path / "link/../job.json").values.item() == 1


@pytest.mark.parametrize("fields", [{"field": {"values": [1, 2]}}, {"field": 1, "output_steps": [1, 2]}], ids=str)
def test_model_with_separate_steps_has_initial_values(fields):
    model = {"type": "ising", "size": [1, 2], "time_step": 0.1, "steps": 2, **fields}
    result = paulimesh.run(paulimesh.build_model_job(model, "Z0", cutoff=0, initial_states=["00", "11"]))
    assert result.document["initial_values"] == [[1, -1]]
    assert result.to_xarray()["initial_value"].values.tolist() == [[[[1, -1]]]]


@pytest.mark.parametrize("time", [0.01, 0.1, 1.0])
def test_exponential_of_an_extendable_job_stays_accurate_in_further_repetitions(time):
    hamiltonian, observable = SparsePauliOp(["IX", "ZZ"], [1, 0.8]), SparsePauliOp("IZ")
    circuit = QuantumCircuit(2)
    circuit.append(library.PauliEvolutionGate(hamiltonian, time), [0, 1])
    job = paulimesh.build_job(circuit, observable, cutoff=1e-4, checkpoint={"keep_operator": True})
    job["circuit"]["repeat"] = 400  # As `extend` does.
    values = paulimesh.run(job | {"truncation": {"cutoff": 0}}, threads=1).values[0, 0]
    states = [Statevector(expm(-1j * time * count * hamiltonian.to_matrix())[:, 0].copy()) for count in range(1, 401)]
    assert values == pytest.approx([state.expectation_value(observable).real for state in states], abs=1e-4)
