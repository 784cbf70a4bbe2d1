import numpy as np
import pytest
from qiskit import QuantumCircuit, QuantumRegister, qasm3
from qiskit.circuit import Gate, Parameter, ParameterVector, library
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import (
    DensityMatrix,
    Kraus,
    SparseObservable,
    SparsePauliOp,
    Statevector,
    pauli_basis,
    random_clifford,
    random_hermitian,
    random_unitary,
)
from qiskit.synthesis import LieTrotter, MatrixExponential, SuzukiTrotter
from qiskit.transpiler.passes import UnrollForLoops
from scipy.linalg import expm

import paulimesh

STANDARD_GATES = {
    name: gate for name, gate in library.get_standard_gate_name_mapping().items() if isinstance(gate, Gate)
}
HAMILTONIAN = SparsePauliOp(["XYI", "IZZ", "III", "YIX"], [0.3, -0.7, 2.0, 0.5])


def build_random_observable(qubit_count):
    paulis = pauli_basis(qubit_count)
    return SparsePauliOp(paulis, np.random.default_rng(1).normal(size=len(paulis)))


def assert_matches_statevector(circuit, reference=None, tolerance=1e-11, **arguments):
    reference = circuit if reference is None else reference
    qubit_count = reference.num_qubits
    observable = build_random_observable(qubit_count)
    states = [pattern[:qubit_count] for pattern in ("00000", "1+r0-", "l1+-r", "+r-l1")]
    job = paulimesh.build_job(circuit, observable, cutoff=0, initial_states=states, **arguments)
    expected = [Statevector.from_label(state[::-1]).evolve(reference).expectation_value(observable) for state in states]
    np.testing.assert_allclose(paulimesh.run(job, threads=1).values[0, :, 0], np.real(expected), rtol=0, atol=tolerance)


def wrap_operation(operation):
    """Return a circuit that applies `operation` to permuted qubits."""
    circuit = QuantumCircuit(max(operation.num_qubits, 3))
    circuit.append(operation, np.roll(range(circuit.num_qubits), 1)[: operation.num_qubits].tolist())
    return circuit


@pytest.mark.parametrize("name", STANDARD_GATES)
def test_standard_gate(name):
    circuit = wrap_operation(STANDARD_GATES[name])
    values = [0.3, -1.1, 2.2, 0.7][: circuit.num_parameters]
    assert_matches_statevector(circuit, circuit.assign_parameters(values), parameters=values)


@pytest.mark.parametrize("seed", range(3))
def test_random_circuit(seed):
    assert_matches_statevector(random_circuit(4, 8, seed=seed))


class MatrixOnlyGate(Gate):
    def __init__(self):
        super().__init__("matrix_only", 2, [])

    def __array__(self, dtype=None, copy=None):
        return random_unitary(4, seed=5).data


OPERATIONS = {
    "unitary_1": library.UnitaryGate(random_unitary(2, seed=1)),
    "unitary_2": library.UnitaryGate(random_unitary(4, seed=2)),
    "unitary_3": library.UnitaryGate(random_unitary(8, seed=3)),
    "unitary_near_identity": library.UnitaryGate(expm(-1e-5j * SparsePauliOp(["XY", "ZZ"], [1, 0.3]).to_matrix())),
    "unitary_3_weakly_entangling": library.UnitaryGate(
        np.kron(expm(-1e-7j * random_hermitian(4, seed=1).data), random_unitary(2, seed=2).data)
    ),
    "unitary_3_degenerate": library.UnitaryGate(library.CCXGate().to_matrix()),
    "unitary_4": library.UnitaryGate(random_unitary(16, seed=4)),
    "unitary_swap": library.UnitaryGate(library.SwapGate().to_matrix()),
    "matrix_only": MatrixOnlyGate(),
    "open_control": library.CXGate(ctrl_state=0),
    "multiple_controls": library.RYGate(0.4).control(3, ctrl_state=5, annotated=False),
    "annotated": library.RXGate(0.4).control(2, annotated=True),
    "clifford": random_clifford(3, seed=4),
    "permutation": library.PermutationGate([2, 0, 1]),
    "fourier": library.QFTGate(3),
    "pauli": library.PauliGate("XYI"),
    "diagonal": library.DiagonalGate(np.exp(1j * np.arange(4) ** 2)),
    "exact_evolution": library.PauliEvolutionGate(HAMILTONIAN, 0.4, synthesis=MatrixExponential()),
    "projector_evolution": library.PauliEvolutionGate(SparseObservable.from_list([("1+Y", 0.6)]), 0.4),
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_other_operation(name):
    assert_matches_statevector(wrap_operation(OPERATIONS[name]))


@pytest.mark.parametrize("synthesis", [LieTrotter(reps=2), SuzukiTrotter(order=2, reps=3), SuzukiTrotter(order=4)])
def test_evolution_follows_its_product_formula(synthesis):
    circuit = wrap_operation(library.PauliEvolutionGate(HAMILTONIAN, Parameter("time") / 2, synthesis=synthesis))
    assert_matches_statevector(circuit, circuit.assign_parameters([0.9]).decompose(), parameters={"time": 0.9})


@pytest.mark.parametrize("accuracy", [{"cutoff": 0}, {"cutoff": [1e-9, 1e-10]}, {"tolerance": 1e-6}])
def test_default_evolution_is_the_exponential(accuracy):
    circuit = QuantumCircuit(2)
    circuit.append(library.PauliEvolutionGate(SparsePauliOp(["ZZ", "IX", "XI"]), 1.0), [0, 1])
    expected = [Statevector(circuit.power(count)).expectation_value(SparsePauliOp("IZ")).real for count in (2, 3)]
    result = paulimesh.run(paulimesh.build_job(circuit, "Z0", prepare=circuit, repeat=2, **accuracy), threads=1)
    np.testing.assert_allclose(result.values[-1, 0], expected, atol=1e-6)


def test_default_evolution_with_a_parameter_needs_its_product_formula():
    circuit = wrap_operation(library.PauliEvolutionGate(HAMILTONIAN, Parameter("time") / 2))
    with pytest.raises(paulimesh.NonlinearParameterError, match=r"circuit\.decompose"):
        paulimesh.build_job(circuit, "Z0", cutoff=0, parameters=[0.9])
    decomposed = circuit.decompose()
    assert_matches_statevector(decomposed, decomposed.assign_parameters([0.9]), parameters={"time": 0.9})


def test_evolution_follows_its_atomic_evolution():
    synthesis = LieTrotter(atomic_evolution=lambda circuit, _operator, time: circuit.rx(time, 0))
    circuit = wrap_operation(library.PauliEvolutionGate(HAMILTONIAN, 0.4, synthesis=synthesis))
    assert_matches_statevector(circuit, circuit.decompose())


@pytest.mark.parametrize("gate", [library.XXPlusYYGate(np.pi), library.UnitaryGate(library.iSwapGate().to_matrix())])
def test_weight_limit_does_not_apply_inside_a_gate(gate):
    # The gate maps Z1 to Z0 through strings of weight 2.
    circuit = QuantumCircuit(2)
    circuit.append(gate, [0, 1])
    job = paulimesh.build_job(circuit, "Z1", initial_states="10", cutoff=0, truncation={"max_weight": 1})
    assert paulimesh.run(job).values.item() == pytest.approx(-1)


def test_one_gate_object_on_different_qubits():
    gate = library.PauliEvolutionGate(SparsePauliOp("XZ"), 0.3)
    circuit = QuantumCircuit(3)
    for qubits in ([0, 1], [1, 0], [2, 1], [0, 1]):
        circuit.append(gate, qubits)
    assert_matches_statevector(circuit)


def test_user_gate_with_a_standard_name():
    definition = QuantumCircuit(1, name="h")
    definition.rx(0.3, 0)
    assert_matches_statevector(wrap_operation(definition.to_gate()), wrap_operation(library.RXGate(0.3)))


def test_registers_barriers_and_final_measurements():
    circuit = QuantumCircuit(QuantumRegister(2, "second"), QuantumRegister(1, "first"))
    circuit.ry(0.4, 2)
    circuit.barrier()
    circuit.delay(10, 0)
    circuit.cx(2, 0)
    assert_matches_statevector(circuit.measure_all(inplace=False), circuit)


def test_empty_circuit():
    assert_matches_statevector(QuantumCircuit(2))


def test_linear_expressions_and_parameter_order():
    angles = ParameterVector("θ", 11)
    circuit = QuantumCircuit(2, global_phase=Parameter("phase"))
    for index, angle in enumerate(angles):
        circuit.u(2 * angle - angles[0] / 3 + 0.1, -angle, np.pi * (angle + 1), index % 2)
        circuit.cx(0, 1)
    values = np.linspace(-1, 1, 12)
    assert_matches_statevector(circuit, circuit.assign_parameters(values), parameters=values)
    named_values = dict(zip(circuit.parameters, values, strict=True))
    assert_matches_statevector(circuit, circuit.assign_parameters(values), parameters=named_values)


@pytest.mark.parametrize(
    "build_angle",
    [lambda a, b: a * b, lambda a, b: a.sin(), lambda a, b: abs(a), lambda a, b: a.sign(), lambda a, b: 1 / a + b],
)
def test_nonlinear_expression_is_rejected(build_angle):
    circuit = wrap_operation(library.RXGate(build_angle(Parameter("a"), Parameter("b"))))
    with pytest.raises(paulimesh.NonlinearParameterError):
        paulimesh.build_job(circuit, "Z0", cutoff=0)


def test_parameter_vector_of_wrong_length():
    with pytest.raises(paulimesh.InvalidInputError, match=r"shape \(2,\); expected \(1,\)"):
        paulimesh.build_job(wrap_operation(library.RXGate(Parameter("a"))), "Z0", cutoff=0, parameters=[1, 2])


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        ("h q; reset q[1];", "mid-circuit reset"),
        ("c = measure q[1]; h q[1];", "mid-circuit measurement"),
        ("c = measure q[1]; if (c) x q[0];", "dynamic circuit"),
        ("\nrx(0.3 q[0];", "line 2"),
        ("\n\nunknown q[0];", "line 3: unknown gate"),
    ],
)
def test_unsupported_program_is_rejected(statements, message):
    with pytest.raises(paulimesh.InvalidInputError, match=message):
        paulimesh.build_job(f'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit c; {statements}', "Z0", cutoff=0)


def test_reset_must_precede_the_gates_on_its_qubit():
    circuit = QuantumCircuit(2)
    circuit.ry(Parameter("a"), 0)
    circuit.reset(1)
    circuit.cx(0, 1)
    job = paulimesh.build_job(circuit, "Z1", cutoff=0, parameters=[0.3], gradient=True)
    assert paulimesh.run(job).gradients.item() == pytest.approx(-np.sin(0.3))
    job = paulimesh.build_job(circuit, "Z1", cutoff=0, parameters=[0.3], initial_states="01")
    assert paulimesh.run(job).values.item() == pytest.approx(np.cos(0.3))
    with pytest.raises(paulimesh.InvalidInputError, match=r'"reset" on qubits \[1\] follows a gate'):
        paulimesh.build_job([circuit, circuit], "Z1", cutoff=0)


def test_openqasm_between_other_entries(cluster):
    program = "input float z; input array[float, 2] a; qubit[2] q; rx(z + 2 * a[1]) q[0];"
    blocks = [program, {"gate": "cx", "qubits": [0, 1]}, "qreg q[2]; creg c[2]; x q[1]; measure q -> c;"]
    job = paulimesh.build_job(blocks, "Z1", cutoff=0, parameters=[0.1, 5, 0.2], gradient=True)
    result = paulimesh.run(job, cluster)
    assert result.values.item() == pytest.approx(-np.cos(0.5))
    np.testing.assert_allclose(result.gradients[0, 0], np.sin(0.5) * np.array([1, 0, 2]))
    with pytest.raises(paulimesh.InvalidInputError, match="further gates follow this program"):
        paulimesh.run(paulimesh.build_job(blocks[::-1], "Z1", cutoff=0, parameters=[0.1, 5, 0.2]))


@pytest.mark.parametrize("observable", [SparsePauliOp("IZIZI"), "Z1 Z3"])
def test_physical_qubits_take_the_width_of_the_observable(observable):
    assert paulimesh.run(paulimesh.build_job("OPENQASM 3; x $1;", observable, cutoff=0)).values.item() == -1


def test_openqasm3_as_qiskit_writes_it():
    circuit = random_circuit(3, 5, seed=7)
    assert_matches_statevector(qasm3.dumps(circuit), circuit)


def test_openqasm3_with_input_loop_and_windows_text():
    lines = ["OPENQASM 3;", 'include "stdgates.inc";', "input float theta; // A comment", "qubit[2] q;"]
    lines += ["for int index in [1:3] { rx(theta) q[0]; cx q[0], q[1]; ry(0.25) q[1]; }"]
    expected = QuantumCircuit(2)
    for _ in range(3):
        expected.rx(0.3, 0)
        expected.cx(0, 1)
        expected.ry(0.25, 1)
    assert_matches_statevector("\ufeff" + "\r\n".join(lines), expected, parameters={"theta": 0.3})


@pytest.mark.parametrize(
    "statements",
    [
        "qubit[3] q;\nrx(0.3) q[0];\ncx q[0], q[2]; // A comment\nrx(0.3) q[0];",
        "qubit[3] q;\nrx(0.3)\nq[0];\nctrl @\nry(pi / 3) q[0], q[2];",
        "qubit[3] q;\nh q[0];\n/*\nx q[1];\n*/\ninv @ s q[0];",
        "qubit[3] q;\nfor int index in [1:2]\nrx(0.3) q[0];\nh q[1];",
        "input float w;\ngate g(a) b { rx(2 * a) b; h b; }\nqubit[3] q;\n" + "g(w) q;\nrz(w) q[1]; s q[0];\n" * 3,
        "qubit[3] q;\n" + "for int index in [1:2] rx(index * 0.3) q[0];\nh q[0];\n" * 2,
        "rx(0.3) $2;\ncx $2, $0;",
    ],
)
def test_openqasm3_equals_qiskits_import(statements):
    source = f'OPENQASM 3;\ninclude "stdgates.inc";\n{statements}'
    expected = qasm3.loads(source)
    values = [0.7] * expected.num_parameters
    assert_matches_statevector(source, UnrollForLoops()(expected).assign_parameters(values), parameters=values)


def test_noise_entries_between_circuits():
    circuit = random_circuit(2, 4, seed=3)
    observable = build_random_observable(2)
    noise = {"noise": "amplitude_damping", "qubits": [1], "gamma": 0.36}
    channel = Kraus([np.diag([1, 0.8]), np.array([[0, 0.6], [0, 0]])])
    state = DensityMatrix(circuit).evolve(channel, [1]).evolve(circuit)
    result = paulimesh.run(paulimesh.build_job([circuit, noise, circuit], observable, cutoff=0))
    assert result.values.item() == pytest.approx(state.expectation_value(observable).real, abs=1e-12)
