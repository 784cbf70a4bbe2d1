"""Error bars are proportional to the observable, also where squares underflow or overflow."""

import numpy as np
import pytest

QUBIT_COUNT = 8


def build_job(scale, has_gradient):
    qubits = range(QUBIT_COUNT)
    gates = [{"pauli": f"X{qubit}", "parameter": "field"} for qubit in qubits]
    gates += [
        {"pauli": f"Z{qubit} Z{(qubit + step) % QUBIT_COUNT}", "parameter": "bond"}
        for qubit in qubits
        for step in (1, 2)
    ]
    return {
        "qubits": QUBIT_COUNT,
        "parameters": [{"field": 0.3, "bond": 0.2}],
        "gradient": has_gradient,
        "circuit": {"gates": gates, "repeat": 5},
        "initial_states": ["0" * QUBIT_COUNT],
        "observable": [{"pauli": "Z0", "coefficient": scale}],
        "truncation": {"cutoff": [cutoff * scale for cutoff in (0.002, 0.008, 0.032)]},
    }


@pytest.mark.parametrize("has_gradient", [False, True])
@pytest.mark.parametrize("exponent", [-960, -530, -257, -256, 300])
def test_errors_are_proportional_to_the_observable(run_job, exponent, has_gradient):
    scale = 2.0**exponent
    expected, actual = (run_job(build_job(factor, has_gradient))["points"][0] for factor in (1, scale))
    assert np.divide(actual["errors"], scale) == pytest.approx(np.array(expected["errors"]))
    if has_gradient:
        errors = {name: error / scale for name, error in actual["gradient_errors"][0].items()}
        assert errors == pytest.approx(expected["gradient_errors"][0])
    expected_step, actual_step = expected["steps"][-1], actual["steps"][-1]
    assert actual_step["retained_fraction"] == expected_step["retained_fraction"] < 1
    assert actual_step["retained_norm_squared"] == expected_step["retained_norm_squared"] * scale * scale


def test_gradient_errors_do_not_overflow(run_job):
    scale = 2.0**300
    errors = []
    for coefficient in (1, scale):
        job = build_job(coefficient, has_gradient=True)
        job["circuit"]["gates"] = [gate | {"scale": scale} for gate in job["circuit"]["gates"]]
        job["parameters"] = [{name: value / scale for name, value in job["parameters"][0].items()}]
        errors.append(run_job(job)["points"][0]["gradient_errors"][0])
    assert errors[1] == pytest.approx({name: error * scale for name, error in errors[0].items()})
