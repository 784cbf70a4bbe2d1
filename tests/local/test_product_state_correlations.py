"""Plain correlations from their factors in mixed, tilted and prepared product states (bug 1122)."""

import functools

import numpy as np
import pytest
from dense_correlators import PAULI_MATRICES, DenseHubbardModel, DenseIsingModel, compute_correlators

HUBBARD_CHAIN = {"type": "hubbard", "size": [1, 24], "interaction": 4, "time_step": 0.05, "steps": 10, "order": 2}
ISING_CHAIN = {"type": "ising", "size": [1, 24], "field": 1, "time_step": 0.2, "steps": 5}
MIXED_NEEL_STATE = {"densities": {"up": [0.9, 0.1] * 12, "down": [0.1, 0.9] * 12}}
TILTING_GATES = [{"pauli": f"Y{qubit}", "angle": 0.6} for qubit in range(24)]


def check_exact_factors(run_job, job, dense_model, states):
    points = [point for point in run_job(job)["points"] if point.get("evaluation") == "factors"]
    assert len(points) == dense_model.site_count - 1
    site_pairs = [(point["correlator"]["source"], point["correlator"]["probe"]) for point in points]
    values = [np.column_stack([point["initial_values"], point["values"]]) for point in points]
    expected = compute_correlators(dense_model, job["observable"], site_pairs, np.array(states))
    np.testing.assert_allclose(values, expected, rtol=0, atol=1e-9)


@pytest.mark.parametrize(
    "fields",
    [
        {"model": HUBBARD_CHAIN | {"occupations": MIXED_NEEL_STATE}},
        {"model": ISING_CHAIN, "initial_states": [{"bloch": [[0.6, 0, 0.8]] * 24}]},
        {"model": ISING_CHAIN, "initial_states": ["0" * 24], "prepare": {"gates": TILTING_GATES}},
    ],
    ids=["mixed", "tilted", "prepared"],
)
def test_distant_sites_show_no_long_range_order(run_job, fields):
    observables = [{"quantity": "spin", "site": site} for site in (5, 17)]
    observables.append({"quantity": "spin_correlation", "sites": [5, 17]})
    points = run_job(fields | {"observables": observables, "truncation": {"cutoff": 1e-4}})["points"]
    first_mean, second_mean, moment = (point["values"][0][-1] for point in points)
    assert abs(moment - first_mean * second_mean) < 1e-5


@pytest.mark.parametrize("cutoff", [0, 1e-12])
@pytest.mark.parametrize(
    "observable",
    [
        {"quantity": "spin_correlation"},
        {"quantity": "spin_correlation", "axis": "x"},
        {"quantity": "charge_correlation"},
    ],
    ids=str,
)
def test_factors_are_exact_in_mixed_states(run_job, observable, cutoff):
    states = [{"densities": {"up": [0.1, 0.5, 1, 0.7], "down": [0.2, 0, 0.9, 0.4]}}, {"up": [0, 3], "down": [1]}]
    model = {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.15, "steps": 3, "occupations": states}
    job = {"model": model, "observable": observable | {"sites": [1, "all"]}, "truncation": {"cutoff": cutoff}}
    dense_model = DenseHubbardModel(model)
    check_exact_factors(run_job, job, dense_model, [dense_model.make_state(state) for state in states])


@pytest.mark.parametrize("axis", ["y", "z"])
@pytest.mark.parametrize(
    "bloch_vectors",
    [
        [[0.6, 0, 0.8], [0.1, -0.2, 0.3], [0, 0, -0.5], [0.48, 0.64, -0.6], [0, 0, 0], [0, 0, 1]],
        [[0, 0, 1], [0, 0, -1], [1, 0, 0], [0, -1, 0], [0, 0, 1], [-1, 0, 0]],
    ],
    ids=["tilted", "bug-1560-eigenstates"],
)
def test_factors_are_exact_in_states_of_bloch_vectors(run_job, bloch_vectors, axis):
    model = ISING_CHAIN | {"size": [1, 6]}
    job = {
        "model": model,
        "initial_states": [{"bloch": bloch_vectors}],
        "observable": {"quantity": "spin_correlation", "sites": [1, "all"], "axis": axis},
        "truncation": {"cutoff": 1e-12},
    }
    matrices = [(np.eye(2) + np.tensordot(vector, list(PAULI_MATRICES.values()), 1)) / 2 for vector in bloch_vectors]
    check_exact_factors(run_job, job, DenseIsingModel(model), [functools.reduce(np.kron, matrices)])


def test_batches_of_orbits_change_no_value(run_job):
    """The factors have over 2^17 strings, which are one batch without symmetries."""
    model = HUBBARD_CHAIN | {"size": [6, 6], "steps": 8, "occupations": {"densities": {"up": 0.8, "down": 0.3}}}
    job = {"model": model, "observable": {"quantity": "spin_correlation", "sites": [14, 21]}}
    job["truncation"] = {"cutoff": 4e-6}
    (point,), (expected,) = (run_job(job | {"symmetry": symmetry})["points"] for symmetry in (True, False))
    assert point["steps"][-1]["term_count"] > 2**17
    np.testing.assert_allclose(point["values"], expected["values"], rtol=0, atol=2e-5)


@pytest.mark.parametrize(
    "fields",
    [
        {"truncation": {"cutoff": [1e-4, 2e-4, 4e-4]}},
        {"initial_states": ["m" * 24]},
        {"prepare": {"gates": [{"pauli": "X5 Y8", "angle": 0.3}]}},
    ],
    ids=["list", "maximally-mixed", "entangled"],
)
def test_product_is_propagated_where_factors_do_not_apply(run_job, fields):
    job = {
        "model": ISING_CHAIN,
        "initial_states": ["0m" * 12],
        "observable": {"quantity": "spin_correlation", "sites": [5, 8]},
        "truncation": {"cutoff": 1e-4},
    }
    assert "evaluation" not in run_job(job | fields)["points"][0]
