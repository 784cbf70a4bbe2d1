"""Time series under a pulse, and quantities whose operators follow the step or the parameter point."""

import numpy as np
import pytest
from dense_correlators import DenseHubbardModel, exponentiate

PULSE = [0.3, 1.1, -0.7, 0, 0.4]
HOPPINGS = [0, 0.5, 1, 1, 0.8]  # The currents of the first step are 0.
OCCUPATIONS = {"up": [0, 3], "down": [1]}
STEPS = {"time_step": 0.2, "steps": len(PULSE)}
STATIC_MODEL = {"type": "hubbard", "size": [2, 2], "interaction": 3, "occupations": OCCUPATIONS} | STEPS
DRIVEN_MODEL = STATIC_MODEL | {
    "hopping": {"values": HOPPINGS},
    "vector_potential": [{"values": PULSE}, 0],
    "output_steps": "all",
}
QUANTITIES = [
    {"quantity": "energy"},
    {"quantity": "current", "sites": [0, 1], "spin": "up"},
    {"quantity": "total_current", "axis": "x"},
    {"quantity": "double_occupancy", "site": 1},
]
EXACT = {"truncation": {"cutoff": 0}}


@pytest.fixture(scope="module")
def expected_series():
    """The exact values of QUANTITIES under DRIVEN_MODEL, indexed by [quantity, step]."""
    dense = DenseHubbardModel(STATIC_MODEL)
    state = dense.make_state(OCCUPATIONS)
    doublons = [dense.make_density(site, "up") @ dense.make_density(site, "down") for site in range(4)]
    hop = dense.make_hop(0, 1) + dense.make_hop(2, 3)
    up_hop = dense.make_hop(0, 1, "up")
    rows = []
    for hopping, phase in zip(HOPPINGS, PULSE, strict=True):
        layers = [
            -hopping * np.cos(phase) * (hop + hop.T),
            -hopping * np.sin(phase) * 1j * (hop - hop.T),
            hopping * dense.hopping_layers[1],
            STATIC_MODEL["interaction"] * sum(doublons),
        ]
        for layer in layers:
            unitary = exponentiate(layer, STEPS["time_step"])
            state = unitary @ state @ unitary.conj().T
        # A current is its first addend plus the adjoint of that.
        currents = [2j * hopping * np.exp(1j * phase) * operator for operator in (up_hop, hop)]
        rows.append([np.sum(state.T * operator).real for operator in [sum(layers), *currents, doublons[1]]])
    return np.transpose(rows)


def collect_series(result, key):
    return np.reshape([point[key][0][0] for point in result["points"]], (-1, STEPS["steps"]))


def test_series_equals_a_dense_evolution(run_job, expected_series):
    result = run_job({"model": DRIVEN_MODEL, "observables": QUANTITIES} | EXACT)
    np.testing.assert_allclose(collect_series(result, "values"), expected_series, atol=1e-12)
    assert result["model"]["output_steps"] == result["output_repetitions"] == [1, 2, 3, 4, 5]
    assert "initial_values" not in result


@pytest.mark.parametrize("settings", [{"accuracy": {"tolerance": 0.1}}, {"truncation": {"cutoff": [1e-2, 3e-3]}}])
def test_error_bars_cover_the_errors(run_job, expected_series, settings):
    result = run_job({"model": DRIVEN_MODEL, "observables": QUANTITIES} | settings)
    expected = np.repeat(expected_series, 1 if "accuracy" in settings else 2, axis=0)
    errors = np.abs(collect_series(result, "estimates") - expected)
    assert errors.max() > 1e-6
    assert np.all(errors <= collect_series(result, "errors") + 1e-12)


def test_all_steps_equal_the_listed_steps(run_job):
    job = {"observable": {"quantity": "energy"}, "truncation": {"cutoff": 1e-3}}
    points = run_job(job | {"model": DRIVEN_MODEL})["points"]
    assert run_job(job | {"model": DRIVEN_MODEL | {"output_steps": [2, 5]}})["points"] == [points[1], points[4]]


def make_chain_model(kind, value):
    if kind == "heisenberg":
        return {"type": kind, "size": [1, 3], "coupling": [1, 1, value], "field": 0.3} | STEPS
    terms = [{"pauli": "X0 X1", "coefficient": 1}, {"pauli": "Z1 Z2", "coefficient": value}]
    return {"type": kind, "qubits": 3, "terms": [*terms, {"pauli": "I", "coefficient": value}]} | STEPS


@pytest.mark.parametrize("kind", ["hubbard", "heisenberg", "hamiltonian"])
def test_energy_of_a_sweep_equals_that_of_constant_models(run_job, kind):
    def make_job(value):
        job = {"observable": {"quantity": "energy"}, "truncation": {"cutoff": [1e-2, 1e-3]}}
        if kind == "hubbard":
            return job | {"model": STATIC_MODEL | {"interaction": value}}
        return job | {"model": make_chain_model(kind, value), "initial_states": ["01+"]}

    values = [0.25, -1]
    points = run_job(make_job({"parameter": "g"}) | {"parameters": [{"g": value} for value in values]})["points"]
    for index, value in enumerate(values):
        for point, expected in zip(points[index::2], run_job(make_job(value))["points"], strict=True):
            for key in ("values", "estimates", "errors"):
                np.testing.assert_allclose(point[key], expected[key], atol=1e-9)


def test_initial_state_has_the_first_coefficients(run_job):
    model = make_chain_model("hamiltonian", {"values": [1, 2, 3, 4, 5]}) | {"output_steps": [0]}
    result = run_job({"model": model, "initial_states": ["000"], "observable": {"quantity": "energy"}} | EXACT)
    assert result["points"][0]["values"] == [[2]]


def test_export_has_the_operator_of_its_point(run_job):
    model = make_chain_model("hamiltonian", {"parameter": "g"}) | {"time_step": 0}
    job = {"model": model, "initial_states": ["000"], "observable": {"quantity": "energy"}} | EXACT
    exported = run_job(job | {"parameters": [{"g": 7}, {"g": 2}]}, "--point", 1, subcommand="export")
    assert sorted(exported["terms"]) == [["", [], 2], ["XX", [0, 1], 1], ["ZZ", [1, 2], 2]]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"model": DRIVEN_MODEL | {"output_steps": "every"}}, 'model.output_steps: expected one of "all"'),
        (
            {
                "model": STATIC_MODEL | {"size": [12, 12], "hopping": {"parameter": "t"}},
                "parameters": [{"t": 1}] * 10_000,
            },
            '"energy" at 10000 points of a model with',
        ),
        (
            {
                "model": STATIC_MODEL | {"time_step": 0, "hopping": {"parameter": "t", "scale": 1e100}},
                "parameters": [{"t": 1}, {"t": 1e100}],
            },
            '"energy" exceeds the limit of 1e+100 for a coefficient',
        ),
    ],
)
def test_invalid_input_is_refused(run_command, fields, message):
    job = {"observable": {"quantity": "energy"}} | EXACT | fields
    assert message in run_command("run", "-", job=job, exit_code=2).stderr
