"""Angles and controlled gates for which Qiskit's derivatives or definitions disagree with its values."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, Gate, InverseModifier, Parameter, ParameterExpression
from qiskit.circuit.library import PauliEvolutionGate, PauliProductRotationGate, RZGate
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import Pauli, SparsePauliOp, Statevector
from qiskit.synthesis import QDrift

import paulimesh
from paulimesh.estimator import Estimator
from paulimesh.qiskit_angles import convert_angle

FIRST, SECOND = Parameter("a"), Parameter("b")


def assert_matches_state_vector(pub):
    expected = StatevectorEstimator().run([pub]).result()[0].data.evs
    np.testing.assert_allclose(Estimator(threads=1).run([pub]).result()[0].data.evs, expected, rtol=0, atol=1e-12)


def test_wrong_derivatives_that_cancel_are_detected(monkeypatch):
    """Qiskit 2.4.0 returns these derivatives for this expression."""
    monkeypatch.setattr(ParameterExpression, "gradient", lambda expression, parameter: 0.0)
    assert convert_angle({}, FIRST.conjugate() - SECOND.conjugate()) == {"parameters": {"a": 1, "b": -1}, "offset": 0}


@pytest.mark.parametrize(
    "angle",
    [
        FIRST.conjugate() - SECOND.conjugate(),
        (FIRST - SECOND).sign(),
        (FIRST - 1).sign() - (FIRST - 2).sign() + SECOND,
        (FIRST - 1000).sign() + SECOND,
    ],
    ids=str,
)
def test_angle_with_a_constant_derivative(angle):
    circuit = QuantumCircuit(1)
    circuit.rx(angle, 0)
    assert_matches_state_vector((circuit, "Z", [[1.5, 0.2], [2000, 0.2]]))


class PhaseShift(Gate):
    """A user's gate whose definition is right up to a global phase."""

    def __init__(self, angle):
        super().__init__("phase_shift", 1, [angle])

    def _define(self):
        self.definition = QuantumCircuit(1)
        self.definition.append(RZGate(self.params[0]), [0])

    def __array__(self, dtype=None, copy=None):
        return np.diag([1, np.exp(1j * float(self.params[0]))]).astype(dtype or complex)


PHASE_GATES = {
    "identity_rotation": lambda angle: PauliProductRotationGate(Pauli("II"), angle),
    "negative_identity_rotation": lambda angle: PauliProductRotationGate(Pauli("-I"), angle),
    "custom_gate": PhaseShift,
}


@pytest.mark.parametrize("name", PHASE_GATES)
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("angle", [1.4, FIRST], ids=str)
def test_controlled_gate_has_the_phase_of_its_matrix(name, is_nested, angle):
    def build_circuit(value):
        gate = PHASE_GATES[name](value)
        if is_nested:
            step = QuantumCircuit(gate.num_qubits)
            step.ry(0.4, 0)
            step.append(gate, step.qubits)
            gate = step.to_gate()
        circuit = QuantumCircuit(3)
        circuit.h([0, 1])
        modifiers = [InverseModifier(), ControlModifier(1, ctrl_state=int(is_nested))]
        circuit.append(AnnotatedOperation(gate, modifiers), range(gate.num_qubits + 1))
        return circuit

    labels = ["IIX", "IIY", "IXY"]
    expected = [Statevector(build_circuit(1.4)).expectation_value(Pauli(label)).real for label in labels]
    circuit = build_circuit(angle)
    (result,) = Estimator(threads=1).run([(circuit, labels, [1.4] * circuit.num_parameters)]).result()
    np.testing.assert_allclose(result.data.evs, expected, rtol=0, atol=1e-12)


def test_job_has_the_qdrift_sample_of_the_gate():
    operator = SparsePauliOp(["XX", "ZI", "IY"], [1, -0.7, 0.4])
    circuit = QuantumCircuit(2)
    circuit.append(PauliEvolutionGate(operator, 0.8, synthesis=QDrift(reps=3, seed=1)), [0, 1])
    value = paulimesh.run(paulimesh.build_job(circuit, "Z0", cutoff=0)).values.item()
    expected = Statevector(circuit.data[0].operation.definition).expectation_value(Pauli("IZ")).real
    assert value == pytest.approx(expected, abs=1e-12)
