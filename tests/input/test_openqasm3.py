"""Compares OpenQASM 3 programs with the matrices that the specification gives them."""

import json
import resource
import subprocess

import numpy as np
import pytest
from qiskit import qasm3
from qiskit.circuit import library
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator
from qiskit_reference import compute_values, make_random_problem
from scipy.linalg import block_diag, expm, schur

ANGLES = [2.3, -1.1, 4.2, 0.7]
GATES = {
    name: gate
    for name, gate in library.get_standard_gate_name_mapping().items()
    if name not in ("measure", "reset", "delay", "global_phase", "xx_plus_yy", "xx_minus_yy", "rcccx", "c3sx")
} | {"rc3x": library.RC3XGate(), "c3sqrtx": library.C3SXGate(), "U": library.UGate(0, 0, 0)}
# The specification's global phases, relative to Qiskit's, as multiples of the angles.
PHASE_SCALES = {"U": [0.5, 0, 0], "u2": [-0.5, -0.5], "u3": [0, -0.5, -0.5]}


def format_call(name):
    return f"{name}({', '.join(map(str, ANGLES[: len(GATES[name].params)]))})"


def get_matrix(name):
    angles = ANGLES[: len(GATES[name].params)]
    phase = np.dot(PHASE_SCALES[name], angles) if name in PHASE_SCALES else 0
    return np.exp(1j * phase) * Operator(GATES[name].base_class(*angles)).data


def add_control(matrix, value=1):
    """The control is the most significant qubit."""
    return block_diag(*[np.eye(len(matrix)), matrix][:: 1 if value else -1])


def raise_to_power(matrix, exponent):
    diagonal, vectors = schur(matrix, output="complex")
    phases = np.angle(np.diag(diagonal))
    return vectors @ np.diag(np.exp(1j * exponent * np.where(phases < -np.pi + 1e-9, np.pi, phases))) @ vectors.conj().T


@pytest.fixture
def check_program(compute_points):
    def check(source, reference):
        observable, fields = make_random_problem(reference.num_qubits)
        (point,) = compute_points(circuit={"qasm_source": source}, **fields)
        expected = compute_values(reference, observable, fields["initial_states"])
        np.testing.assert_allclose(point["values"], expected, rtol=0, atol=1e-11)

    return check


@pytest.fixture
def check_call(check_program):
    """Return a function that checks a call whose controls are the last qubits, in descending order."""

    def check(call, matrix, control_count, definitions=""):
        count = len(matrix).bit_length() - 1
        qubits = [*range(count - 1, count - 1 - control_count, -1), *range(count - control_count)]
        operands = ", ".join(f"q[{qubit}]" for qubit in qubits)
        check_program(f"OPENQASM 3; {definitions} qubit[{count}] q; {call} {operands};", Operator(matrix))

    return check


@pytest.mark.parametrize("name", GATES)
def test_control_exposes_the_global_phase(check_call, name):
    check_call(f"ctrl @ inv @ {format_call(name)}", add_control(get_matrix(name).conj().T), 1)


@pytest.mark.parametrize(
    "name", ["x", "z", "h", "sx", "rz", "p", "U", "u2", "cx", "cp", "swap", "iswap", "ccx", "cswap"]
)
@pytest.mark.parametrize("exponent", [0.5, -1.3, 3])
def test_power(check_call, name, exponent):
    check_call(
        f"pow({exponent}) @ negctrl @ {format_call(name)}",
        add_control(raise_to_power(get_matrix(name), exponent), 0),
        1,
    )


def test_modifiers_of_nested_definitions(check_call):
    definitions = (
        "gate a(t) p { gphase(t); h p; rz(t) p; } gate b p, r { pow(-2) @ a(0.4) p; ctrl @ a(1) r, p; gphase(0.3); }"
    )
    inner = [np.exp(1j * angle) * library.RZGate(angle).to_matrix() @ get_matrix("h") for angle in (0.4, 1)]
    outer = np.exp(0.3j) * add_control(inner[1]) @ np.kron(np.eye(2), np.linalg.matrix_power(inner[0], -2))
    expected = add_control(add_control(add_control(np.linalg.matrix_power(outer, -3))), 0)
    check_call("negctrl @ inv @ ctrl(2) @ pow(3) @ b", expected, 3, definitions)
    check_call(
        "ctrl @ pow(0.5) @ pow(3) @ a(1)",
        add_control(raise_to_power(np.linalg.matrix_power(inner[1], 3), 0.5)),
        1,
        definitions,
    )
    check_call("ctrl @ negctrl @ gphase(0.7)", np.diag([1, 1, np.exp(0.7j), 1]), 2)


@pytest.mark.parametrize("includes", [("stdgates.inc",), ()])
@pytest.mark.parametrize("seed", range(3))
def test_program_as_qiskit_writes_it(check_program, seed, includes):
    circuit = random_circuit(4, 8, seed=seed)
    circuit.data = [instruction for instruction in circuit.data if instruction.name != "id"]  # It has no definition.
    check_program(qasm3.dumps(circuit, includes=includes), circuit)


def test_file_with_inputs_gives_a_gradient(tmp_path, compute_points):
    (tmp_path / "a.qasm").write_text(
        "\ufeffOPENQASM 3.0;\r\ninput float \u03b8;\r\nreset $1;\r\nrx(2 * \u03b8) $1;\r\n"
    )
    fields = {"qubits": 3, "observable": [{"pauli": "Z1", "coefficient": 1}], "initial_states": ["101"]}
    (point,) = compute_points(circuit={"qasm": "a.qasm"}, parameters=[{"\u03b8": 0.2}], gradient=True, **fields)
    assert point["gradients"][0]["\u03b8"] == pytest.approx(-2 * np.sin(0.4))


def test_repeated_reset_applies_in_each_repetition(compute_points):
    fields = {"qubits": 1, "observable": [{"pauli": "Z0", "coefficient": 1}], "initial_states": ["0", "-"]}
    (point,) = compute_points(circuit={"qasm_source": "qubit q; reset q; rx(0.3) q;", "repeat": 2}, **fields)
    np.testing.assert_allclose(point["values"], np.full((2, 2), np.cos(0.3)))


@pytest.mark.large
def test_check_of_a_large_expansion_needs_little_memory(binary_path):
    def limit_memory():
        resource.setrlimit(resource.RLIMIT_DATA, (64 << 20, 64 << 20))

    source = "qubit[1000] q; for int i in [1:3000] rx(0.1) q;"
    output = subprocess.check_output([binary_path, "check-qasm", "-"], input=source, text=True, preexec_fn=limit_memory)
    assert json.loads(output) == {"qubits": 1000, "declares_qubits": True, "inputs": []}


@pytest.mark.parametrize(
    ("definitions", "target_matrix"),
    [
        ("gate cx a, b { ctrl @ U(3.141592653589793, 0.0, pi) a, b; }", get_matrix("x")),
        ("gate cx a, b { ctrl @ U(2.3, -1.1, 4.2) a, b; }", get_matrix("U")),
        ("gate cx a, b { ctrl @ U(0, 0, pi) b, a; }", get_matrix("z")),
        ("gate U(a, b, c) p { h p; } gate cx a, b { ctrl @ U(pi, 0, pi) a, b; }", get_matrix("h")),
    ],
)
def test_definition_of_cx_takes_precedence(check_call, definitions, target_matrix):
    check_call("cx", add_control(target_matrix), 1, definitions)


def test_definition_of_cx_with_exchanged_operands(check_call):
    check_call("cx", add_control(1j * get_matrix("x")), 0, "gate cx t, c { ctrl @ U(pi, 0, pi) c, t; }")


def make_braket_matrices(a, b, c):
    """Return the matrices of Braket's documentation by call. The first operand is the most significant qubit."""
    x, y, z = map(get_matrix, "xyz")

    def make_axis(angle):
        return np.cos(angle) * x + np.sin(angle) * y

    def make_rotation(generator, angle):
        return expm(-0.5j * angle * generator)

    phases = [np.diag(np.exp(1j * a * row)) for row in np.eye(4)]
    return {
        "i": np.eye(2),
        "si": raise_to_power(z, -0.5),
        "ti": raise_to_power(z, -0.25),
        "v": raise_to_power(x, 0.5),
        "vi": raise_to_power(x, -0.5),
        "cv": add_control(raise_to_power(x, 0.5)),
        "cnot": add_control(x),
        "ccnot": add_control(add_control(x)),
        f"phaseshift({a})": np.diag([1, np.exp(1j * a)]),
        **{f"cphaseshift{bits}({a})": phases[index] for index, bits in enumerate(["00", "01", "10", ""])},
        **{f"{name * 2}({a})": make_rotation(np.kron(get_matrix(name), get_matrix(name)), a) for name in "xyz"},
        f"xy({a})": make_rotation(np.kron(x, x) + np.kron(y, y), -a / 2),
        f"pswap({a})": get_matrix("swap") @ phases[1] @ phases[2],
        f"prx({a}, {b})": make_rotation(make_axis(b), a),
        f"gpi({a})": make_axis(a),
        f"gpi2({a})": make_rotation(make_axis(a), np.pi / 2),
        f"ms({a}, {b}, {c})": make_rotation(np.kron(make_axis(a), make_axis(b)), c),
    }


BRAKET_MATRICES = make_braket_matrices(*ANGLES[:3])


@pytest.mark.parametrize("call", BRAKET_MATRICES)
def test_braket_gate(check_call, call):
    check_call(f"ctrl @ {call}", add_control(Operator(BRAKET_MATRICES[call]).reverse_qargs().data), 1)
