"""Estimates have no jumps, and their bars follow the errors."""

import numpy as np


def test_value_that_a_symmetry_keeps_constant_meets_its_tolerance(run_job):
    model = {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.1, "steps": 6, "order": 2}
    job = {"model": model, "observable": {"quantity": "density", "site": 5}}
    (point,) = run_job(job | {"accuracy": {"tolerance": 0.01, "max_terms": 5000}})["points"]
    assert point["stop_reason"] == "tolerance"
    assert np.all(np.abs(np.array(point["values"][0]) - 1) <= point["errors"][0])


def test_interaction_angle_above_an_eighth_turn_keeps_useful_bars(run_job):
    model = {"type": "hubbard", "size": [2, 3], "interaction": 8, "time_step": 0.2, "steps": 2, "order": 2}
    job = {"model": model, "observable": {"quantity": "spin", "site": 1}}
    expected_values = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
    point = run_job(job | {"truncation": {"cutoff": [3e-5, 1.2e-4, 4.8e-4]}})["points"][0]
    assert np.all(np.abs(np.subtract(point["estimates"][0], expected_values)) <= point["errors"][0])
    assert max(point["errors"][0]) < 0.1


def test_estimates_are_about_as_smooth_as_the_values(run_job):
    model = {"type": "hubbard", "size": [4, 4], "interaction": 2, "time_step": 0.025, "steps": 60}
    job = {"model": model, "observable": [{"pauli": "Z5", "coefficient": 1}]}
    for point in run_job(job | {"truncation": {"cutoff": [6e-5, 2.4e-4, 9.6e-4]}})["points"]:
        curvatures = {field: np.abs(np.diff(point[field][0], 2)).max() for field in ("values", "estimates")}
        assert curvatures["estimates"] <= 3 * curvatures["values"]


def test_derivative_bars_omit_the_tangents_that_follow_their_coefficients(run_job):
    qubits = range(10)
    gates = []
    for level in range(4):
        gates += [{"pauli": f"Z{qubit} Z{qubit + 1}", "parameter": f"z{level}"} for qubit in qubits[:-1]]
        gates += [{"pauli": f"X{qubit}", "parameter": f"x{level}"} for qubit in qubits]
        gates += [{"pauli": f"Y{qubit}", "angle": 0.3} for qubit in qubits]
    job = {
        "qubits": len(qubits),
        "circuit": {"gates": gates},
        "parameters": [{f"{axis}{level}": 0.3 + 0.05 * level for axis in "zx" for level in range(4)}],
        "gradient": True,
        "observable": [{"pauli": "Z4 Z5", "coefficient": 1}],
        "initial_states": ["+" * len(qubits)],
    }
    expected = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["gradients"][0]
    point = run_job(job | {"truncation": {"cutoff": [1e-5, 4e-5, 1.6e-4]}})["points"][0]
    errors = np.array([abs(point["gradients"][0][name] - expected[name]) for name in expected])
    bars = np.array([point["gradient_errors"][0][name] for name in expected])
    assert np.all(errors <= bars)
    assert bars.max() <= 200 * errors.max()
