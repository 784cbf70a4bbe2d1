"""Quantinuum's OpenQASM, Qiskit's range of depolarizing noise, and zero terms in job files."""

import json
from math import pi

import pytest
from numpy.testing import assert_allclose
from qiskit import QuantumCircuit
from qiskit_reference import compute_values, make_random_problem

NATIVE_DECLARATIONS = """opaque U1q(theta, phi) q; opaque Rz(lam) q; opaque ZZ() a, b; opaque RZZ(theta) a, b;
opaque Rxxyyzz(alpha, beta, gamma) a, b; opaque sleep(t) q; opaque order3() a, b, c;"""


@pytest.fixture
def get_error_message(run_job_text):
    def run_invalid_job(circuit, observable=({"pauli": "Z0", "coefficient": 1},)):
        job = {"qubits": 2, "circuit": circuit, "observable": observable, "initial_states": ["00"]}
        process = run_job_text(json.dumps(job | {"truncation": {"cutoff": 0}}))
        assert process.returncode == 2
        return process.stdout + process.stderr

    return run_invalid_job


@pytest.mark.parametrize("header", ['include "hqslib1.inc";', 'include "hqslib1_dev.inc";', NATIVE_DECLARATIONS])
def test_quantinuum_gates(compute_points, header):
    source = f"""OPENQASM 2.0; {header} qreg q[3];
        U1q(0.3*pi, 0.2) q[0]; Rz(0.4) q[1]; ZZ q[0], q[2]; sleep(1) q[0]; RZZ(0.5) q[1], q[2];
        order3 q[0], q[1], q[2]; Rxxyyzz(0.6, 0.7, 0.8) q[0], q[1]; h q[2];"""
    circuit = QuantumCircuit(3)
    circuit.r(0.3 * pi, 0.2, 0)
    circuit.rz(0.4, 1)
    circuit.rzz(pi / 2, 0, 2)
    circuit.rzz(0.5, 1, 2)
    circuit.rxx(0.6, 0, 1)
    circuit.ryy(0.7, 0, 1)
    circuit.rzz(0.8, 0, 1)
    circuit.h(2)
    observable, fields = make_random_problem(3)
    [point] = compute_points(circuit={"qasm_source": source}, **fields)
    assert_allclose(point["values"], compute_values(circuit, observable, fields["initial_states"]), rtol=0, atol=1e-12)


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        ("RZZ(1) q[0], q[1];", "unknown gate"),
        ("opaque U1q(theta) a; U1q(1) q[0];", "cannot be simulated"),
        ('include "hqslib1.inc"; cu3(1, 2, 3) q[0], q[1];', "different matrices"),
    ],
)
def test_undefined_quantinuum_gate_is_refused(get_error_message, statements, message):
    assert message in get_error_message({"qasm_source": f"OPENQASM 2.0; qreg q[2]; {statements}"})


@pytest.mark.parametrize("qubit_count", [1, 2, 3, 4])
def test_largest_depolarizing_parameter(compute_points, qubit_count):
    probability = 4**qubit_count / (4**qubit_count - 1)
    noise = {"noise": "depolarizing", "qubits": list(range(qubit_count)), "probability": probability}
    observable = [{"pauli": "Z0", "coefficient": 1}]
    [point] = compute_points(qubits=4, circuit={"gates": [noise]}, observable=observable, initial_states=["0000"])
    assert point["values"][0][-1] == pytest.approx(1 - probability, abs=1e-13)


def test_larger_depolarizing_parameter_is_refused(get_error_message):
    noise = {"noise": "depolarizing", "qubits": [0, 1], "probability": 1.07}
    assert "from 0 to 1.066" in get_error_message({"gates": [noise]})


def test_zero_term_is_not_expanded(compute_points, get_error_message):
    # This product has 2^30 Pauli strings.
    zero_term = {"fermion": " ".join(f"{mode}^ {mode}" for mode in range(30)), "coefficient": 0}
    terms = [zero_term, {"fermion": "0^ 0", "coefficient": 3}]
    model = {"type": "hamiltonian", "qubits": 30, "terms": terms, "time_step": 0.1, "steps": 1}
    [point] = compute_points(model=model, observable=terms, initial_states=["1" * 30])
    assert point["values"][0][-1] == pytest.approx(3)
    assert "out of range" in get_error_message({"gates": []}, [zero_term])
