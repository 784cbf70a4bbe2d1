"""OpenQASM 3 assignments, subscripts, nesting and large powers."""

import json
import math

import pytest

DECLARATIONS = """OPENQASM 3.0; qubit[2] q;
    def increment(mutable array[int, 1] c) -> int { c[0] += 1; return c[0] - 1; }
    def rotate(qubit r) -> int { rx(0.25) r; return 0; }
    array[int, 1] counter = {0}; array[float, 2] b = {0.1, 0.7}; array[int, 2, 2] a = {{1, 2}, {3, 4}};"""


def make_fields(statements):
    observables = [{"name": pauli, "terms": [{"pauli": pauli, "coefficient": 1}]} for pauli in ("Z0", "Y0")]
    circuit = {"qasm_source": DECLARATIONS + statements}
    return {"qubits": 2, "circuit": circuit, "observables": observables, "initial_states": ["00"]}


def nest_statement(prefix, depth):
    return f"{prefix} {{" * depth + "rx(0.3) q[0];" + "}" * depth


CASES = {
    "call_in_index": ("b[increment(counter)] += 1.0; rx(b[0] + counter[0]) q[0];", 2.1),
    "calls_in_two_indices": ("a[increment(counter), increment(counter)] *= 3; rx(a[0, 1]) q[0];", 6),
    "gate_in_index": ("b[rotate(q[0])] -= 1.0;", 0.25),
    "call_in_slice": ('bit[4] c = "0110"; c[increment(counter):2] ^= "011"; rx(int(c)) q[0];', 5),
    "index_and_slice": ('a[1][increment(counter)][1:2] ^= "11"; rx(a[1][0]) q[0];', 5),
    "open_range": ("array[int, 2] column = a[:, 1]; rx(column[1]) q[0];", 4),
    "half_open_range": ("array[int, 1] column = a[1:, 0]; rx(column[0]) q[0];", 3),
    "even_power": ("pow(2**46) @ x q[0];", 0),
    "odd_power": ("pow(2**40 + 1) @ x q[0];", math.pi),
    "power_of_rounded_multiple": ("pow(2**46) @ rx(11 * pi / 16) q[0]; pow(2**40) @ pow(11) @ x q[0];", 0),
    "negative_power": ("pow(-2**44 - 1) @ sx q[0];", -math.pi / 2),
    "controlled_power": ("h q[0]; x q[1]; ctrl @ pow(2**46 + 1) @ t q[0], q[1]; h q[0];", math.pi / 4),
    "nested_loops": (nest_statement("for int i in [0:0]", 100), 0.3),
    "nested_conditions": (nest_statement("if (true)", 100), 0.3),
    "nested_blocks": (nest_statement("", 100), 0.3),
}


@pytest.mark.parametrize(("statements", "angle"), CASES.values(), ids=CASES)
def test_program_rotates_about_x(compute_points, statements, angle):
    values = [point["values"][0][0] for point in compute_points(**make_fields(statements))]
    assert values == pytest.approx([math.cos(angle), -math.sin(angle)], abs=1e-12)


@pytest.mark.parametrize("statements", [nest_statement("if (true)", 101), "if (true) " * 101 + "x q;"], ids=len)
def test_nesting_beyond_the_limit_is_refused(run_job_text, statements):
    process = run_job_text(json.dumps(make_fields(statements) | {"truncation": {"cutoff": 0}}))
    assert process.returncode == 2
    assert "limit of 100" in process.stderr


def test_power_beyond_the_angle_limit_is_refused(run_job_text):
    process = run_job_text(json.dumps(make_fields("pow(4096) @ rx(1e14) q;") | {"truncation": {"cutoff": 0}}))
    assert process.returncode == 2
    assert "its magnitude must be at most" in process.stderr
