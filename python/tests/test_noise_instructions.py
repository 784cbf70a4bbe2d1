"""Noise instructions inside Qiskit circuits, against Qiskit's density matrices."""

from types import SimpleNamespace

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Instruction
from qiskit.quantum_info import DensityMatrix, Kraus, Pauli, PauliList, SuperOp, pauli_basis, random_unitary
from qiskit.quantum_info import SparsePauliOp as PauliSum

import paulimesh
from paulimesh.estimator import Estimator

QUBIT_COUNT = 3
OBSERVABLE = PauliSum(pauli_basis(QUBIT_COUNT), np.random.default_rng(1).normal(size=4**QUBIT_COUNT))


def make_pauli_channel(probabilities):
    return Kraus([np.sqrt(probability) * Pauli(label).to_matrix() for label, probability in probabilities.items()])


def make_damping_channel(gamma, excited_population=0.0):
    decay = np.array([np.diag([1, np.sqrt(1 - gamma)]), [[0, np.sqrt(gamma)], [0, 0]]])
    return Kraus([*np.sqrt(1 - excited_population) * decay, *np.sqrt(excited_population) * decay[:, ::-1, ::-1]])


def make_reset_channel(zero_probability, one_probability):
    resets = zero_probability * SuperOp(make_damping_channel(1)) + one_probability * SuperOp(make_damping_channel(1, 1))
    return resets + (1 - zero_probability - one_probability) * SuperOp(np.eye(4))


DEPOLARIZING = make_pauli_channel(dict.fromkeys(pauli_basis(2).to_labels(), 0.01) | {"II": 0.85})
THERMAL = make_damping_channel(0.3, 0.2).compose(make_pauli_channel({"I": 0.9, "Z": 0.1}))
CHANNELS = {
    "bit_flip": make_pauli_channel({"I": 0.8, "X": 0.2}),
    "phase_damping": Kraus([np.diag([1, 0.8]), np.diag([0, 0.6])]),
    "correlated_pauli": make_pauli_channel({"III": 0.3, "XYZ": 0.6, "IZX": 0.1}),
    "depolarizing": DEPOLARIZING,
    "damping": make_damping_channel(0.36),
    "weak_damping": make_damping_channel(1e-9),
    "excitation": make_damping_channel(0.36, 0.9),
    "thermal": THERMAL,
    "reset": make_damping_channel(1),
    "reset_error": make_reset_channel(0.1, 0.25),
    "depolarizing_then_thermal": DEPOLARIZING.compose(THERMAL.tensor(make_damping_channel(0.1))),
    "damping_then_depolarizing": make_damping_channel(0.3).tensor(make_damping_channel(0.1, 1)).compose(DEPOLARIZING),
}


def build_noisy_circuit(instruction, qubits):
    circuit = QuantumCircuit(QUBIT_COUNT)
    circuit.unitary(random_unitary(2**QUBIT_COUNT, seed=2), circuit.qubits)
    circuit.append(instruction, qubits)
    circuit.crx(0.7, 2, 1)
    return circuit


def compute_expected_value(circuit):
    return pytest.approx(DensityMatrix(circuit).expectation_value(OBSERVABLE).real, abs=1e-11)


def compute_value(circuit):
    return paulimesh.run(paulimesh.build_job(circuit, OBSERVABLE, cutoff=0)).values.item()


def make_aer_instruction(qubit_count, **attributes):
    """Return an instruction with the attributes of Aer's `QuantumChannelInstruction`, which is not installed."""
    instruction = Instruction("quantum_channel", qubit_count, 0, [])
    instruction._quantum_error = SimpleNamespace(**attributes)
    return instruction


@pytest.mark.parametrize("name", CHANNELS)
def test_kraus_instruction(name):
    circuit = build_noisy_circuit(CHANNELS[name].to_instruction(), [2, 0, 1][: CHANNELS[name].num_qubits])
    assert compute_value(circuit) == compute_expected_value(circuit)


def test_estimator_accepts_noise():
    circuit = build_noisy_circuit(THERMAL.to_instruction(), [1])
    assert Estimator().run([(circuit, OBSERVABLE)]).result()[0].data.evs == compute_expected_value(circuit)


def test_sparse_errors_of_aer():
    pauli_error = make_aer_instruction(2, paulis=PauliList(["II", "XZ"]), probabilities=np.array([0.7, 0.3]))
    expected = compute_expected_value(build_noisy_circuit(make_pauli_channel({"II": 0.7, "XZ": 0.3}), [2, 0]))
    assert compute_value(build_noisy_circuit(pauli_error, [2, 0])) == expected
    lindblad_error = make_aer_instruction(2, generators=PauliList(["XZ"]), rates=np.array([-np.log(0.4) / 2]))
    assert compute_value(build_noisy_circuit(lindblad_error, [2, 0])) == expected
    inverse_error = make_aer_instruction(2, generators=PauliList(["XZ"]), rates=np.array([-0.1]))
    with pytest.raises(paulimesh.InvalidInputError, match=r'"XZ" has the rate -0\.1'):
        compute_value(build_noisy_circuit(inverse_error, [2, 0]))


@pytest.mark.parametrize(
    "channel",
    [Kraus([0.6 * np.eye(2), 0.8 * random_unitary(2, seed=3).data]), THERMAL.compose(Kraus(np.diag([1, 1j**1e-5])))],
)
def test_other_channel_is_refused(channel):
    with pytest.raises(paulimesh.InvalidInputError, match=r'"kraus" on qubits \[1\] is not a Pauli channel'):
        compute_value(build_noisy_circuit(channel.to_instruction(), [1]))
