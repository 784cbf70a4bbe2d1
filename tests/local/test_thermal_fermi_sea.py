"""Fermi seas with a temperature or with their own hopping, against dense matrices."""

import numpy as np
import pytest
from dense_correlators import DenseHubbardModel, compute_correlators, exponentiate
from scipy.optimize import brentq

MODEL = {
    "type": "hubbard",
    "size": [2, 2],
    "interaction": 4,
    "potentials": [0.3, -0.2, 0, 0.7],
    "time_step": 0.15,
    "steps": 6,
}
DOUBLE_OCCUPANCY = {"quantity": "double_occupancy", "site": 1}
THERMAL_SEA = {"up": 1.5, "down": 2, "temperature": 0.6}


def make_job(fermi_sea, model_fields=None, **fields):
    model = MODEL | {"occupations": {"fermi_sea": fermi_sea}} | (model_fields or {})
    truncation = {} if "accuracy" in fields else {"truncation": {"cutoff": 0}}
    return {"model": model, "observable": DOUBLE_OCCUPANCY} | truncation | fields


@pytest.fixture(scope="module")
def dense_model():
    return DenseHubbardModel(MODEL)


def make_thermal_state(dense_model, fermi_sea):
    hamiltonian = sum(dense_model.hopping_layers)
    if fermi_sea.get("potentials", True):
        hamiltonian = hamiltonian + sum(
            potential * dense_model.make_density(site) for site, potential in enumerate(MODEL["potentials"])
        )

    def make_state(exponent):
        state = exponentiate(exponent, -1j / fermi_sea["temperature"]).real
        return state / np.trace(state)

    for spin in ("up", "down"):
        number = sum(dense_model.make_density(site, spin) for site in range(4))

        def compute_excess(potential, hamiltonian=hamiltonian, number=number, spin=spin):
            return np.tensordot(make_state(hamiltonian - potential * number), number) - fermi_sea[spin]

        potential = brentq(compute_excess, -9, 9, xtol=1e-14) if spin in fermi_sea else fermi_sea["chemical_potential"]
        hamiltonian = hamiltonian - potential * number
    return make_state(hamiltonian)


def compute_expected_values(dense_model, fermi_sea):
    state = make_thermal_state(dense_model, fermi_sea)
    operators = dense_model.evolve_operator(dense_model.make_density(1, "up") @ dense_model.make_density(1, "down"))
    return np.array([np.tensordot(state, operator.T).real for operator in operators[1:]])


@pytest.mark.parametrize(
    "fermi_sea",
    [
        THERMAL_SEA,
        {"up": 1, "down": 3, "temperature": 0.2, "potentials": False},
        {"chemical_potential": -0.4, "temperature": 1.5},
    ],
)
def test_values_are_exact_at_cutoff_0(run_job, dense_model, fermi_sea):
    (point,) = run_job(make_job(fermi_sea))["points"]
    np.testing.assert_allclose(point["values"][0], compute_expected_values(dense_model, fermi_sea), rtol=0, atol=1e-11)


@pytest.mark.parametrize("fields", [{"truncation": {"cutoff": [2e-2, 5e-3]}}, {"accuracy": {"tolerance": 0.01}}])
def test_error_bars_cover_the_errors(run_job, dense_model, fields):
    point = run_job(make_job(THERMAL_SEA, **fields))["points"][-1]
    errors = np.abs(point["estimates"][0] - compute_expected_values(dense_model, THERMAL_SEA))
    assert errors.max() > 1e-8
    assert np.all(errors <= point["errors"][0])


def test_correction_of_a_term_budget_reduces_the_error(run_job):
    """The reference is accurate at a weak interaction."""
    model_fields = {"interaction": 1}
    (point,) = run_job(make_job(THERMAL_SEA, model_fields, truncation={"max_terms": 400}))["points"]
    expected = compute_expected_values(DenseHubbardModel(MODEL | model_fields), THERMAL_SEA)
    assert np.abs(point["estimates"][0] - expected).max() < 0.5 * np.abs(point["values"][0] - expected).max()


def test_green_function_is_exact(run_job, dense_model):
    observable = {"correlator": "green", "source": 1, "probes": "all", "spin": "up"}
    points = run_job(make_job(THERMAL_SEA, observable=observable))["points"]
    pairs = [((1,), (probe,)) for probe in range(4)]
    expected = compute_correlators(dense_model, observable, pairs, [make_thermal_state(dense_model, THERMAL_SEA)])
    values = [np.array(point["values"]) + 1j * np.array(point["imaginary_values"]) for point in points]
    np.testing.assert_allclose(values, expected[..., 1:], rtol=0, atol=1e-11)


@pytest.mark.parametrize("temperature", [1e-6, 0.3, 1e50])
@pytest.mark.parametrize("count", [0, 0.25, 2, 3, 5])
def test_mean_particle_count_is_met_beside_a_wall(run_job, temperature, count):
    model_fields = {"size": [2, 3], "potentials": [0, 0, 1e80, 0, 0, 0], "time_step": 0, "steps": 1}
    fermi_sea = {"up": count, "down": 6, "temperature": temperature}
    (point,) = run_job(make_job(fermi_sea, model_fields, observable={"quantity": "density"}))["points"]
    assert 6 * point["values"][0][0] == pytest.approx(count + 6, abs=1e-8)


@pytest.mark.parametrize(
    ("fermi_sea", "own_fields"),
    [({"up": 1, "down": 3, "potentials": False}, {}), (THERMAL_SEA, {"hopping": 1})],
)
def test_state_does_not_depend_on_the_parameter_of_the_hopping(run_job, fermi_sea, own_fields):
    parameter_fields = {"hopping": {"values": [{"parameter": "t"}, 1]}, "steps": 2}
    job = make_job(fermi_sea | own_fields, parameter_fields, parameters=[{"t": 1}, {"t": 0.4}])
    references = [
        make_job(fermi_sea, {"steps": 2}),
        make_job(fermi_sea | {"hopping": 1}, {"hopping": {"values": [0.4, 1]}, "steps": 2}),
    ]
    expected = [run_job(reference)["points"][0]["values"][0][-1] for reference in references]
    assert [point["values"][0][-1] for point in run_job(job)["points"]] == pytest.approx(expected, abs=1e-12)


def test_own_hopping_replaces_that_of_the_model(run_job):
    hoppings = {"hopping": -0.7, "next_hopping": 0.3}
    jobs = [
        make_job(THERMAL_SEA | hoppings, {"hopping": 0, "time_step": 0}),
        make_job(THERMAL_SEA, hoppings | {"time_step": 0}),
        make_job(THERMAL_SEA, {"time_step": 0}),
    ]
    own_value, expected, default_value = (run_job(job)["points"][0]["values"][0][0] for job in jobs)
    assert own_value == expected != pytest.approx(default_value)


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (make_job(THERMAL_SEA | {"temperature": -1}), "fermi_sea.temperature: expected"),
        (make_job(THERMAL_SEA | {"temperature": 1e-9}), "expected 0, or at least 1e-06"),
        (make_job(THERMAL_SEA | {"temperature": 0}), "fermi_sea.up: expected an integer"),
        (make_job(THERMAL_SEA | {"chemical_potential": 0}), "chemical_potential"),
        (make_job({"chemical_potential": 0}), 'requires a "temperature" above 0'),
        (make_job(THERMAL_SEA, {"hopping": {"parameter": "t"}}, parameters=[{"t": 1}]), 'own "hopping"'),
        (make_job(THERMAL_SEA | {"hopping": {"parameter": "t"}}, parameters=[{"t": 1}]), 'own "hopping"'),
        (make_job(THERMAL_SEA, observable={"correlator": "otoc", "source": 0, "probes": "all"}), "basis state"),
    ],
)
def test_invalid_fermi_sea_is_refused(run_command, job, message):
    assert message in run_command("run", "-", job=job, exit_code=2).stderr
