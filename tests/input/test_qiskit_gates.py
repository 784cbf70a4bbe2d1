"""Named gates, noise and OpenQASM files against Qiskit's own values."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm2, transpile
from qiskit.circuit import library
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import DensityMatrix, Kraus, Pauli, SparsePauliOp, pauli_basis, random_unitary
from qiskit_reference import compute_values, make_random_problem

TOLERANCE = 1e-12
EXTRA_NAMES = ["r", "cs", "csdg", "iswap", "dcx", "ecr", "ryy", "rzx", "ccz"]
# name: (constructor, qubit count, angle count)
GATES = {
    gate.name: (gate.constructor, gate.num_qubits, gate.num_params)
    for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS
    if gate.name != "delay"
} | {
    name: (gate.base_class, gate.num_qubits, len(gate.params))
    for name, gate in library.get_standard_gate_name_mapping().items()
    if name in EXTRA_NAMES
}


def make_gate_circuit(name, angles, qubits):
    circuit = QuantumCircuit(len(qubits))
    circuit.append(GATES[name][0](*angles), qubits)
    return circuit


@pytest.mark.parametrize("form", ["layers", "qasm_source"])
@pytest.mark.parametrize("name", GATES)
def test_named_gate(compute_points, name, form):
    _, qubit_count, angle_count = GATES[name]
    qubits = [(index + 1) % qubit_count for index in range(qubit_count)]
    angles = [1, -2.3, 0.4, 5.1][:angle_count]
    operands = ", ".join(f"q[{qubit}]" for qubit in qubits)
    sources = {
        "layers": [[{"gate": name, "qubits": qubits, "angles": angles}]],
        "qasm_source": f"OPENQASM 2.0; qreg q[{qubit_count}]; {name}({', '.join(map(str, angles))}) {operands};",
    }
    observable, fields = make_random_problem(qubit_count)
    [point] = compute_points(circuit={form: sources[form]}, **fields)
    expected = compute_values(make_gate_circuit(name, angles, qubits), observable, fields["initial_states"])
    assert_allclose(point["values"], expected, rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize("name", [name for name, gate in GATES.items() if gate[2] > 0 and name != "u0"])
def test_gradient_through_linear_angles(compute_points, name):
    _, qubit_count, angle_count = GATES[name]
    qubits = list(range(qubit_count))
    coefficients = np.random.default_rng(1).normal(size=(angle_count, 3))
    angles = [{"parameters": {"a": row[0], "b": row[1]}, "offset": row[2]} for row in coefficients]
    observable, fields = make_random_problem(qubit_count)
    [point] = compute_points(
        circuit={"gates": [{"gate": name, "qubits": qubits, "angles": angles}]},
        parameters=[{"a": 0.3, "b": -0.7}],
        gradient=True,
        **fields,
    )

    def evaluate_circuit(shift_a, shift_b):
        circuit = make_gate_circuit(name, coefficients @ [0.3 + shift_a, -0.7 + shift_b, 1], qubits)
        return np.array(compute_values(circuit, observable, fields["initial_states"]))

    assert_allclose(point["values"], evaluate_circuit(0, 0), rtol=0, atol=TOLERANCE)
    step = 1e-5
    for parameter, shifts in (("a", np.array([step, 0])), ("b", np.array([0, step]))):
        expected = (evaluate_circuit(*shifts) - evaluate_circuit(*-shifts)) / (2 * step)
        assert_allclose([[gradient[parameter]] for gradient in point["gradients"]], expected, rtol=0, atol=1e-8)


def make_pauli_kraus(probabilities):
    return Kraus([np.sqrt(probability) * Pauli(label).to_matrix() for label, probability in probabilities.items()])


def test_noise_channels(compute_points):
    gamma, probability = 0.3, 0.2
    depolarizing = dict.fromkeys(pauli_basis(2).to_labels(), probability / 16)
    depolarizing["II"] += 1 - probability
    circuit = QuantumCircuit(3)
    circuit.append(make_pauli_kraus(depolarizing), [2, 0])
    circuit.crx(0.7, 0, 1)
    circuit.append(Kraus([np.diag([1, np.sqrt(1 - gamma)]), np.array([[0, np.sqrt(gamma)], [0, 0]])]), [1])
    circuit.append(make_pauli_kraus({"II": 0.65, "YX": 0.1, "ZI": 0.25}), [0, 1])
    layer = [
        {"noise": "depolarizing", "qubits": [2, 0], "probability": probability},
        {"gate": "crx", "qubits": [0, 1], "angles": [0.7]},
        {"noise": "amplitude_damping", "qubits": [1], "gamma": gamma},
        {"noise": "pauli", "errors": [{"pauli": "X0 Y1", "probability": 0.1}, {"pauli": "Z1", "probability": 0.25}]},
    ]
    observable, fields = make_random_problem(3)
    [point] = compute_points(circuit={"layers": [layer]}, **fields)
    expected = compute_values(circuit, observable, fields["initial_states"], DensityMatrix)
    assert_allclose(point["values"], expected, rtol=0, atol=TOLERANCE)


def make_structured_circuit():
    """Several registers, nested and wide definitions, a delay and a barrier."""
    circuit = QuantumCircuit(QuantumRegister(2, "data"), QuantumRegister(3, "ancilla"), ClassicalRegister(2, "flags"))
    circuit.append(library.QFTGate(3), [4, 0, 2])
    circuit.append(random_circuit(4, 12, seed=7).to_gate(), [1, 3, 0, 4])
    circuit.barrier()
    circuit.delay(100, 1)
    hamiltonian = SparsePauliOp(["XZZYI", "IYIIZ", "ZZIXX"], [0.3, -1.1, 1e-7])
    circuit.compose(transpile_evolution(hamiltonian), inplace=True)
    circuit.mcx([0, 4, 2, 1], 3)
    circuit.unitary(random_unitary(4, seed=3), [3, 1])
    return circuit


def transpile_evolution(hamiltonian):
    circuit = QuantumCircuit(hamiltonian.num_qubits)
    circuit.append(library.PauliEvolutionGate(hamiltonian, 0.8), circuit.qubits)
    return transpile(circuit, basis_gates=["rz", "sx", "x", "ecr"], seed_transpiler=0)


@pytest.mark.parametrize("seed", [None, *range(8)])
def test_file_written_by_qiskit(compute_points, tmp_path, seed):
    circuit = make_structured_circuit() if seed is None else random_circuit(5, 10, seed=seed)
    qasm2.dump(circuit.measure_all(inplace=False), tmp_path / "circuit.qasm")
    observable, fields = make_random_problem(5)
    [point] = compute_points(circuit={"qasm": "circuit.qasm"}, **fields)
    # Qiskit writes an angle within 1e-12 of a simple fraction of pi as that fraction.
    assert_allclose(point["values"], compute_values(circuit, observable, fields["initial_states"]), rtol=0, atol=1e-10)
