"""Interacting Gibbs states against dense matrices. The samples follow from the seed, so no test is random."""

import numpy as np
import pytest
from dense_correlators import DenseHubbardModel, compute_correlators, exponentiate

MODEL = {
    "type": "hubbard",
    "size": [2, 2],
    "interaction": 6,
    "potentials": [0.3, -0.2, 0, 0.7],
    "time_step": 0.15,
    "steps": 3,
}
THERMAL = {"beta": 0.5, "chemical_potential": 1.5, "interaction": 3, "samples": 256}
DOUBLE_OCCUPANCY = {"quantity": "double_occupancy", "site": 1}


def make_job(thermal, model_fields=None, **fields):
    states = [{"thermal": state} for state in thermal] if isinstance(thermal, list) else {"thermal": thermal}
    truncation = {} if "accuracy" in fields else {"truncation": {"cutoff": 0}}
    model = MODEL | {"occupations": states} | (model_fields or {})
    return {"model": model, "observables": [DOUBLE_OCCUPANCY]} | truncation | fields


@pytest.fixture(scope="module")
def dense_model():
    return DenseHubbardModel(MODEL)


def make_double_occupancy(dense_model, site):
    return dense_model.make_density(site, "up") @ dense_model.make_density(site, "down")


def make_gibbs_state(dense_model, thermal):
    fields = MODEL | {"hopping": 1, "zeeman_field": 0} | thermal
    hamiltonian = fields["hopping"] * sum(dense_model.hopping_layers)
    for site, interaction in enumerate(np.broadcast_to(fields["interaction"], 4)):
        hamiltonian = hamiltonian + interaction * make_double_occupancy(dense_model, site)
        hamiltonian += (fields["potentials"][site] - fields["chemical_potential"]) * dense_model.make_density(site)
        hamiltonian -= fields["zeeman_field"] * dense_model.make_spin(site)
    state = exponentiate(hamiltonian, -1j * thermal["beta"]).real
    return state / np.trace(state)


def compute_series(dense_model, operator, thermal):
    state = make_gibbs_state(dense_model, thermal)
    return np.array([np.tensordot(state, evolved.T).real for evolved in dense_model.evolve_operator(operator)[1:]])


def assert_within_bars(values, expected, errors, max_error):
    assert np.all(np.abs(np.subtract(values, expected)) <= errors)
    assert np.max(errors) < max_error


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"interaction": 4, "beta": 1},
        {"interaction": -4, "chemical_potential": -1.5, "beta": 0.5},
        {"interaction": [4, -3, 0, 2], "zeeman_field": 1.5},
        {"hopping": 0},
    ],
    ids=["repulsion", "largest-interaction", "attraction", "mixed-with-field", "no-hopping"],
)
def test_quench_agrees_within_the_state_errors(run_job, dense_model, fields):
    thermal = THERMAL | fields | {"samples": 2048}
    observables = [{"quantity": "density", "site": 3}, {"quantity": "spin", "site": 0}]
    operators = [dense_model.make_density(3), dense_model.make_spin(0)]
    points = run_job(make_job(thermal, {"steps": 1}, observables=[*observables, DOUBLE_OCCUPANCY]))["points"]
    for point, operator in zip(points, [*operators, make_double_occupancy(dense_model, 1)], strict=True):
        expected = compute_series(dense_model, operator, thermal)[:1]
        assert_within_bars(point["values"], [expected], point["state_errors"], 0.09)


def test_largest_attraction_agrees_within_the_state_errors(run_job, dense_model):
    """Local pairs rarely break at this temperature, so the density has a wide bar."""
    thermal = THERMAL | {"interaction": -4, "chemical_potential": -1.5, "beta": 1, "samples": 2048}
    (point,) = run_job(make_job(thermal, {"steps": 1}, observables=[{"quantity": "density", "site": 3}]))["points"]
    expected = compute_series(dense_model, dense_model.make_density(3), thermal)[:1]
    assert_within_bars(point["values"], [expected], point["state_errors"], 0.25)


def test_state_without_an_interaction_equals_the_thermal_fermi_sea(run_job):
    """The strings of 16 and 18 operators of one spin exceed the expansion of Pfaffians."""
    labels = ["X0 X1", "Z0 Z4 Y9 Z10 Z11 Y12", *(" ".join(f"Z{mode}" for mode in range(count)) for count in (7, 8, 9))]
    observables = [{"name": label, "terms": [{"pauli": label, "coefficient": 1}]} for label in labels]
    model_fields = {"size": [3, 3], "potentials": [0] * 9, "interaction": 0, "time_step": 0, "steps": 1}
    fields = {"temperature": 1, "chemical_potential": -3}
    job = make_job(fields | {"samples": 128}, model_fields, observables=observables)
    points = run_job(job)["points"]
    job["model"]["occupations"] = {"fermi_sea": fields}
    for point, expected in zip(points, run_job(job)["points"], strict=True):
        assert abs(expected["values"][0][0]) > 0.02
        assert_within_bars(point["values"], expected["values"], point["state_errors"], 0.008)


def test_symmetry_orbits_give_the_same_values(run_job):
    job = make_job(THERMAL, {"potentials": [0] * 4}, truncation={"cutoff": 1e-9})
    result = run_job(job)
    assert result["statistics"]["symmetry_group_order"] >= 4
    expected = run_job(job | {"symmetry": False})["points"][0]["values"]
    np.testing.assert_allclose(result["points"][0]["values"], expected, rtol=0, atol=1e-6)


def test_each_site_of_a_map_has_its_own_value(run_job, dense_model):
    thermal = THERMAL | {"potentials": [2, -2, 0, 1]}
    job = make_job(thermal, {"potentials": [0] * 4, "steps": 1}, observables=[{"quantity": "density", "site": "all"}])
    uniform_model = DenseHubbardModel(job["model"])
    for site, point in enumerate(run_job(job)["points"]):
        expected = compute_series(uniform_model, dense_model.make_density(site), thermal)
        assert_within_bars(point["values"], [expected], point["state_errors"], 0.1)


@pytest.mark.parametrize("fields", [{"truncation": {"cutoff": [2e-3, 5e-4]}}, {"accuracy": {"tolerance": 0.05}}])
def test_error_bars_include_the_state_errors(run_job, dense_model, fields):
    states = [THERMAL, THERMAL | {"beta": 0.1}]
    result = run_job(make_job(states, **fields))
    point = result["points"][-1]
    expected = [compute_series(dense_model, make_double_occupancy(dense_model, 1), state) for state in states]
    assert_within_bars(point["estimates"], expected, point["errors"], 0.2)
    assert np.all(np.greater(point["errors"], point["state_errors"]))
    assert "warning" not in result
    assert [(state["temperature"], state["samples"]) for state in result["thermal_states"]] == [(2, 256), (10, 256)]


def test_tolerance_below_the_state_errors_is_missed(run_job):
    result = run_job(make_job(THERMAL, {"steps": 1}, accuracy={"tolerance": 1e-3}))
    (point,) = result["points"]
    assert (point["stop_reason"], point["trusted_repetitions"]) == ("samples", [0])
    assert "raise thermal.samples" in result["warning"]


@pytest.mark.parametrize("name", ["green", "density"])
def test_correlators_agree_within_their_bars(run_job, dense_model, name):
    observable = {"correlator": name, "source": 1, "probes": "all", "spin": "up"}
    points = run_job(make_job(THERMAL, observables=[observable], truncation={"cutoff": [1e-3, 1e-4]}))["points"][1::2]
    pairs = [((1,), (probe,)) for probe in range(4)]
    expected = compute_correlators(dense_model, observable, pairs, [make_gibbs_state(dense_model, THERMAL)])
    for point, series in zip(points, expected, strict=True):
        values = np.array(point["values"]) + 1j * np.array(point["imaginary_values"])
        assert_within_bars(values, series[:, 1:], point["errors"], 0.1)
        assert_within_bars(point["initial_values"], series[:, 0].real, np.max(point["errors"]), 0.1)


def test_seed_selects_the_samples(run_job):
    states = [THERMAL, THERMAL | {"seed": 0}, THERMAL | {"seed": 1}]
    default_values, equal_values, other_values = run_job(make_job(states, {"steps": 1}))["points"][0]["values"]
    assert default_values == equal_values != other_values


@pytest.mark.parametrize(
    ("interaction", "lowest", "refused"),
    [(0.1, 0.043, 0.042), (6, 1.5, 1.4), (-6, 1.5, 1.4)],
    ids=["rounding", "repulsion", "attraction"],
)
def test_lowest_temperature_is_reported_and_reachable(run_job, run_command, interaction, lowest, refused):
    thermal = {"interaction": interaction, "chemical_potential": interaction / 2, "samples": 128}
    model_fields = {"size": [1, 2], "potentials": [0, 0], "steps": 1}
    (state,) = run_job(make_job(thermal | {"temperature": lowest}, model_fields))["thermal_states"]
    assert (state["min_temperature"], state["mean_sign"]) == (lowest, 1)
    process = run_command("run", "-", job=make_job(thermal | {"temperature": refused}, model_fields), exit_code=2)
    assert f"the temperature {refused} is not reached" in process.stderr
    assert f"is {lowest}" in process.stderr


@pytest.mark.large
@pytest.mark.parametrize("interaction", [4, 12])
def test_transverse_correlation_is_within_its_bar_at_the_lowest_temperature(run_job, dense_model, interaction):
    """The fields couple to Sz, so the correlation along x has heavy tails. It equals the one along z (bug 1124)."""
    thermal = {"interaction": interaction, "chemical_potential": interaction / 2, "potentials": [0] * 4}
    model_fields = {"time_step": 0, "steps": 1}
    (state,) = run_job(make_job(thermal | {"beta": 0.1}, model_fields))["thermal_states"]
    thermal["beta"] = 1 / state["min_temperature"]
    observable = {"quantity": "spin_correlation", "sites": [0, 1], "axis": "x"}
    states = [thermal | {"seed": seed, "samples": 1024} for seed in range(16)]
    (point,) = run_job(make_job(states, model_fields, observables=[observable]))["points"]
    operator = dense_model.make_spin(0) @ dense_model.make_spin(1)
    expected = np.trace(make_gibbs_state(dense_model, thermal) @ operator).real
    assert_within_bars(point["values"], expected, point["state_errors"], 0.05)


def test_negative_signs_are_reported(run_job):
    """The mean sign is the product of those of six separate triangles."""
    bonds = [[start + first, start + second] for start in range(0, 18, 3) for first, second in [(0, 1), (1, 2), (0, 2)]]
    thermal = {"beta": 7, "chemical_potential": 1.3, "samples": 128}
    job = make_job(thermal, {"interaction": 4 / 7, "sites": 18, "bonds": bonds, "time_step": 0, "steps": 1})
    del job["model"]["size"], job["model"]["potentials"]
    assert 0.7 < run_job(job)["thermal_states"][0]["mean_sign"] < 1


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (make_job(THERMAL | {"temperature": 1}), "beta"),
        (make_job({"beta": 1}), "chemical_potential"),
        (make_job(THERMAL | {"samples": 200}), "a multiple of 128"),
        (make_job(THERMAL | {"samples": 2**20}), "bytes"),
        (make_job(THERMAL, {"flux": 0.1}), "requires real hopping"),
        (make_job(THERMAL, {"neighbor_interaction": 1}), "requires an on-site interaction"),
        (make_job(THERMAL, {"hopping": {"parameter": "t"}}, parameters=[{"t": 1}]), "the Hamiltonian has parameters"),
        (make_job(THERMAL, {"interaction": {"parameter": "u"}}, parameters=[{"u": 1}], gradient=True), '"gradient"'),
        (make_job(THERMAL, {"disorder": {"uniform": 1, "seeds": 2}}), "model.disorder"),
        (make_job(THERMAL, accuracy={"max_seconds": 10}), "accuracy.max_seconds"),
        (make_job(THERMAL, {"occupations": ["neel", {"thermal": THERMAL}]}), "without other states"),
        (make_job(THERMAL, observables=[{"correlator": "otoc", "source": 0, "probes": "all"}]), "basis state"),
    ],
)
def test_unsupported_job_is_refused(run_command, job, message):
    assert message in run_command("run", "-", job=job, exit_code=2).stderr
