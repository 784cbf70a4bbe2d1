"""Error bars where truncated terms add up with one sign, over the steps or over the terms."""

import itertools
import math

import numpy as np
import pytest


def assert_tolerance_is_met(run_job, job, tolerance, expected_values):
    """`expected_values` are those of the last repetitions."""
    result = run_job(job | {"accuracy": {"tolerance": tolerance, "max_terms": 1e6}})
    (point,) = result["points"]
    assert point["stop_reason"] == "tolerance"
    assert "warning" not in result
    values, errors = (np.array(point[key][0][-len(expected_values) :]) for key in ("values", "errors"))
    assert np.all(np.abs(values - expected_values) <= errors)
    assert errors.max() <= tolerance


@pytest.mark.parametrize(
    ("field", "step_count", "site", "tolerance"), [(1e-3, 2000, {}, 3e-3), (9e-3, 100, {"site": 1}, 1e-3)]
)
def test_ferromagnet_precesses_in_a_weak_field(run_job, field, step_count, site, tolerance):
    model = {"type": "heisenberg", "size": [1, 4], "field": [field, 0, 0], "time_step": 0.025, "steps": step_count}
    job = {"model": model, "initial_states": ["0000"], "observable": {"quantity": "spin", "axis": "y", **site}}
    assert_tolerance_is_met(run_job, job, tolerance, np.sin(field * 0.025 * np.arange(1, step_count + 1)) / 2)


def test_weak_couplings_of_a_prepared_state_add_up(run_job):
    model = {
        "type": "ising",
        "sites": 16,
        "bonds": list(itertools.combinations(range(16), 2)),
        "coupling": 0.02,
        "time_step": 0.05,
        "steps": 10,
    }
    job = {
        "model": model,
        "initial_states": [{"bloch": [[0.6, 0, 0.8]] * 16}],
        "observable": [{"pauli": "X0", "coefficient": 1}],
    }
    angles = 2 * 0.02 * 0.05 * np.arange(1, 11)
    assert_tolerance_is_met(run_job, job, 0.01, 0.6 * ((np.cos(angles) + 0.8j * np.sin(angles)) ** 15).real)


def test_cutoffs_that_keep_the_same_term_cover_the_field_of_a_bath(run_job):
    gates = [{"pauli": f"Z0 Z{qubit}", "angle": 2e-5} for qubit in range(1, 101)]
    job = {
        "qubits": 101,
        "circuit": {"gates": gates, "repeat": 100},
        "initial_states": ["+" + "0" * 100],
        "observable": [{"pauli": "Y0", "coefficient": 1}],
    }
    result = run_job(job | {"truncation": {"cutoff": [1e-4, 1e-3, 1e-2], "tolerance": 0.01}})
    point = result["points"][0]
    assert abs(point["estimates"][0][-1] - math.sin(0.2)) <= point["errors"][0][-1]
    assert result["convergence"][0]["last_agreeing_step"] <= 5


def test_double_occupancy_at_strong_coupling(run_job):
    model = {"type": "hubbard", "size": [3, 3], "interaction": 8, "time_step": 0.025, "steps": 20, "order": 2}
    job = {"model": model, "observable": {"quantity": "double_occupancy", "site": 4}}
    assert_tolerance_is_met(run_job, job, 0.03, [0.0752032])  # From a state vector.


def test_gradient_by_a_weak_field(run_job):
    model = {
        "type": "heisenberg",
        "size": [1, 5],
        "field": [0.05, 0, {"parameter": "field"}],
        "time_step": 0.025,
        "steps": 200,
    }
    job = {
        "model": model,
        "initial_states": ["00000"],
        "observable": {"quantity": "spin", "axis": "x"},
        "parameters": [{"field": 0.002}],
        "gradient": True,
    }
    expected = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["gradients"][0]["field"]
    (point,) = run_job(job | {"accuracy": {"tolerance": 0.01}})["points"]
    assert abs(point["gradients"][0]["field"] - expected) <= point["gradient_errors"][0]["field"] <= 0.01 < expected


def test_rounding_of_the_correction_does_not_limit_the_tolerance(run_job):
    model = {"type": "ising", "size": [1, 4], "field": [0.2, 0, 0.05], "time_step": 0.005, "steps": 200}
    job = {"model": model, "initial_states": ["++++"], "observable": {"quantity": "spin", "axis": "x", "site": 1}}
    expected_values = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
    assert_tolerance_is_met(run_job, job, 1e-7, expected_values)


@pytest.mark.parametrize("name", ["cx", "swap"])
def test_weak_couplings_add_up_between_clifford_gates(run_job, name):
    angles = np.random.default_rng(0).exponential(1e-4, 60)
    gates = [{"pauli": f"Z0 Z{index + 1}", "angle": angle} for index, angle in enumerate(angles)]
    gates += [{"gate": name, "qubits": [qubit, qubit + 1]} for qubit in range(1, 60, 2)]
    job = {
        "qubits": 61,
        "circuit": {"gates": gates, "repeat": 30},
        "initial_states": ["+" + "0" * 60],
        "observable": [{"pauli": "Y0", "coefficient": 1}],
    }
    assert_tolerance_is_met(run_job, job, 0.03, np.sin(angles.sum() * np.arange(1, 31)))
