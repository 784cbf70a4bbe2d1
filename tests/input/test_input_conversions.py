"""An OpenQASM 3 input that is converted to another type gives the values of the same number as a constant."""

import json

import numpy as np
import pytest
from qiskit_reference import make_random_problem

# A full turn of `a` changes only the global phase of these.
PERIODIC_STATEMENTS = [
    "rx(a) q[0];",
    "ctrl @ U(0.3, a, -a) q[0], q[1];",
    "cp(3 * a - angle(x / 2)) q[0], q[1];",
    "rzz(-2.0 * a + 1) q[0], q[1];",
]
APERIODIC_STATEMENTS = [
    "rx(a / 2) q[0];",
    "crz(a) q[0], q[1];",
    "ctrl @ u3(0.3, a, 0) q[0], q[1];",
    "cu(a, a, 0, a) q[0], q[1];",
    "ctrl @ ry(-a) q[0], q[1];",
    "ry(0.3 * (a / 3 + a)) q[1];",
    "pow(a) @ s q[0];",
    "def f(angle b, qubit r) { rx(b / 4) r; } f(-x, q[0]);",
]
NONLINEAR_STATEMENTS = [
    "if (a > pi) { h q; }",
    "if (a == x) { h q; }",
    "rx(sqrt(a)) q;",
    "rx(float(a) - x) q;",
    "float[16] y = x; rx(y) q;",
]


def make_fields(statement, declaration="input float x"):
    source = f"OPENQASM 3.0; {declaration}; qubit[2] q; angle a = x; {statement}"
    return {"circuit": {"qasm_source": source}, **make_random_problem(2)[1]}


@pytest.fixture
def check_values(compute_points):
    def compute_expected(statement, number):
        return np.array(compute_points(**make_fields(statement, f"const float x = {number}"))[0]["values"])

    def check(statement, numbers, has_gradient):
        parameters = [{"x": number} for number in numbers]
        points = compute_points(parameters=parameters, gradient=has_gradient, **make_fields(statement))
        for number, point in zip(numbers, points, strict=True):
            np.testing.assert_allclose(point["values"], compute_expected(statement, number), rtol=0, atol=1e-11)
            if has_gradient:
                difference = compute_expected(statement, number + 1e-5) - compute_expected(statement, number - 1e-5)
                derivatives = [[gradient["x"]] for gradient in point["gradients"]]
                np.testing.assert_allclose(derivatives, difference / 2e-5, rtol=0, atol=1e-6)

    return check


@pytest.mark.parametrize("number", [-0.6, 0.7, 20.1])
@pytest.mark.parametrize("statement", PERIODIC_STATEMENTS + APERIODIC_STATEMENTS + NONLINEAR_STATEMENTS)
def test_one_point(check_values, statement, number):
    check_values(statement, [number], has_gradient=False)


@pytest.mark.parametrize("statement", APERIODIC_STATEMENTS)
def test_gradient_sweep_within_one_turn(check_values, statement):
    check_values(statement, [-0.9, -0.6, -0.3], has_gradient=True)


@pytest.mark.parametrize("statement", PERIODIC_STATEMENTS)
def test_gradient_sweep_over_several_turns(check_values, statement):
    check_values(statement, [-0.6, 0, 0.7, 20.1], has_gradient=True)


@pytest.mark.parametrize("statement", APERIODIC_STATEMENTS)
def test_sweep_that_the_reduction_makes_nonlinear_is_refused(run_job_text, statement):
    job = {"parameters": [{"x": -0.6}, {"x": 0.7}], "truncation": {"cutoff": 0}, **make_fields(statement)}
    process = run_job_text(json.dumps(job))
    assert process.returncode == 2
    assert "the reduction of an angle modulo 2 pi" in process.stderr
