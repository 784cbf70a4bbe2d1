"""Two-time correlators, and correlations that are evaluated from their factors."""

import json
from pathlib import Path

import numpy as np
import pytest
from dense_correlators import DenseHubbardModel, DenseIsingModel, compute_correlators

HUBBARD_MODEL = {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.15, "steps": 3}
ISING_MODEL = {"type": "ising", "size": [1, 5], "field": 0.7, "time_step": 0.2, "steps": 3}
NEEL_STATE = {"up": [0, 3], "down": [1, 2]}
BASIS_STATES = [NEEL_STATE, {"up": [0, 1, 2], "down": [1]}]
MIXED_STATE = {"densities": {"up": 0.5, "down": 0.5}}
DOPED_STATES = [{"densities": {"up": 0.3, "down": 0.6}}, {"densities": {"up": [0.1, 0.5, 1, 0.7], "down": 0.2}}]
FERMI_SEA = {"fermi_sea": {"up": 1, "down": 3}}
# A cutoff of 0 has no symmetry orbits, and the other one has them.
EXACT_CUTOFFS = [0, 1e-12]
TWO_TIME_CORRELATORS = [
    {"correlator": "spin", "source": 0, "probes": "all"},
    {"correlator": "spin", "source": 1, "probes": [3, 1], "axis": "x"},
    {"correlator": "density", "source": 1, "probes": "all"},
    {"correlator": "density", "source": 1, "probes": "all", "spin": "down", "connected": True},
    {"correlator": "current", "source": [2, 0], "probes": "all"},
    {"correlator": "green", "source": 1, "probes": "all"},
    {"correlator": "green", "source": 0, "probes": "all", "spin": "down", "kind": "lesser"},
    {"correlator": "green", "source": 0, "probes": [0, 2], "kind": "anticommutator"},
]


def get_complex_values(point):
    """Return the values of `point` indexed by [state, step], from time 0 on."""
    real = np.column_stack([point["initial_values"], point["values"]])
    if "imaginary_values" not in point:
        return real
    return real + 1j * np.column_stack([point["imaginary_initial_values"], point["imaginary_values"]])


def compute_expected_values(job, points):
    """Return the exact values of the points of a job with one observable, indexed by [point, state, step]."""
    is_hubbard = job["model"]["type"] == "hubbard"
    dense_model = (DenseHubbardModel if is_hubbard else DenseIsingModel)(job["model"])
    states = [dense_model.make_state(state) for state in job.get("initial_states") or job["model"]["occupations"]]
    site_pairs = [(point["correlator"]["source"], point["correlator"]["probe"]) for point in points]
    return compute_correlators(dense_model, job["observable"], site_pairs, np.array(states))


def make_hubbard_job(observable, states, cutoff=0, **model_fields):
    model = HUBBARD_MODEL | {"occupations": states} | model_fields
    return {"model": model, "observable": observable, "truncation": {"cutoff": cutoff}}


def check_exact_values(run_job, job):
    result = run_job(job)
    values = [get_complex_values(point) for point in result["points"]]
    np.testing.assert_allclose(values, compute_expected_values(job, result["points"]), atol=1e-9)
    return result


@pytest.mark.parametrize("cutoff", EXACT_CUTOFFS)
@pytest.mark.parametrize("observable", TWO_TIME_CORRELATORS, ids=str)
def test_two_time_correlator_is_exact_in_product_states(run_job, observable, cutoff):
    job = make_hubbard_job(observable, [*BASIS_STATES, MIXED_STATE, *DOPED_STATES], cutoff)
    order = check_exact_values(run_job, job)["statistics"]["symmetry_group_order"]
    assert (order > 1) == (cutoff > 0 and observable["correlator"] != "green")


@pytest.mark.parametrize(
    "observable",
    [
        {"correlator": "green", "source": 5, "probes": "all", "kind": "anticommutator"},
        {"correlator": "otoc", "source": 5, "probes": "all"},
        {"quantity": "spin_correlation", "sites": [5, "all"], "connected": True},
    ],
    ids=str,
)
def test_symmetry_does_not_change_the_values_on_a_torus(run_job, observable):
    """The states lack the symmetries of the operator. The two runs differ by their truncation errors."""
    states = [{"up": [0, 5, 6, 11], "down": [1, 5, 9]}, "neel"]
    job = make_hubbard_job(observable, states, 1e-5, size=[4, 4], boundary="periodic", steps=2, time_step=0.1)
    result, plain_result = run_job(job), run_job(job | {"symmetry": False})
    assert result["statistics"]["symmetry_group_order"] >= 4
    values, expected = ([get_complex_values(point) for point in item["points"]] for item in (result, plain_result))
    np.testing.assert_allclose(values, expected, atol=1e-4)


@pytest.mark.parametrize("observable", TWO_TIME_CORRELATORS, ids=str)
def test_two_time_correlator_is_exact_in_a_fermi_sea(run_job, observable):
    check_exact_values(run_job, make_hubbard_job(observable, [FERMI_SEA], 1e-12))


@pytest.mark.parametrize("cutoff", EXACT_CUTOFFS)
@pytest.mark.parametrize("spin", ["up", "down"])
def test_otoc_is_exact(run_job, spin, cutoff):
    observable = {"correlator": "otoc", "source": 0, "probes": "all", "spin": spin}
    check_exact_values(run_job, make_hubbard_job(observable, [*BASIS_STATES, MIXED_STATE], cutoff))


@pytest.mark.parametrize("cutoff", EXACT_CUTOFFS)
@pytest.mark.parametrize(
    "observable",
    [
        {"quantity": "spin_correlation", "sites": ["all", "all"], "connected": True},
        {"quantity": "spin_correlation", "sites": ["all", "all"], "axis": "x"},
        {"quantity": "spin_correlation", "sites": [0, 3]},
        {"quantity": "charge_correlation", "sites": [2, "all"], "connected": True},
        {"quantity": "charge_correlation", "sites": [1, 1], "connected": True},
        {"quantity": "charge_correlation", "sites": [2, 1]},
    ],
    ids=str,
)
def test_correlation_from_factors_is_exact(run_job, observable, cutoff):
    points = check_exact_values(run_job, make_hubbard_job(observable, BASIS_STATES, cutoff))["points"]
    assert len(points) == 4 ** observable["sites"].count("all")
    assert {point["evaluation"] for point in points} == {"factors"}


@pytest.mark.parametrize(
    "observable",
    [
        {"correlator": "green", "source": 1, "probes": "all"},
        {"correlator": "spin", "source": 1, "probes": "all", "axis": "y"},
        {"correlator": "otoc", "source": 0, "probes": "all"},
        {"quantity": "spin_correlation", "sites": [0, "all"], "connected": True},
    ],
    ids=str,
)
def test_large_angles_and_potentials_are_exact(run_job, observable):
    """Angles beyond pi/4 leave Clifford gates, so each step has another basis."""
    fields = {"interaction": 9, "time_step": 0.9, "potentials": [0.3, 0, -1.1, 2]}
    check_exact_values(run_job, make_hubbard_job(observable, BASIS_STATES, 1e-12, **fields))


@pytest.mark.parametrize("cutoff", EXACT_CUTOFFS)
@pytest.mark.parametrize(
    ("observable", "states"),
    [
        ({"correlator": "spin", "source": 2, "probes": "all"}, ["+0r1l", "mmmmm", "0m1m0"]),
        ({"correlator": "spin", "source": 2, "probes": "all", "axis": "y", "connected": True}, ["+0r1l", "-----"]),
        ({"correlator": "otoc", "source": 2, "probes": "all"}, ["01100", "mmmmm"]),
        ({"quantity": "spin_correlation", "sites": ["all", "all"], "connected": True}, ["+0r1l", "--l+r"]),
        ({"quantity": "spin_correlation", "sites": [1, 3], "axis": "y"}, ["+rl1-"]),
    ],
    ids=str,
)
def test_spin_model_is_exact(run_job, observable, states, cutoff):
    job = {"model": ISING_MODEL, "initial_states": states, "observable": observable, "truncation": {"cutoff": cutoff}}
    check_exact_values(run_job, job)


def test_points_are_ordered_by_observable_probe_and_cutoff(run_job):
    observables = [
        {"quantity": "energy"},
        {"correlator": "green", "source": [0, 1], "probes": [2, 0], "spin": "down"},
        {"name": "zz", "quantity": "spin_correlation", "sites": [1, "all"], "connected": True},
        {"quantity": "charge_correlation", "sites": [1, 2], "connected": True},
    ]
    names = ["energy", *(f"green_correlator(site={site}, source=1, spin=down)" for site in (2, 0))]
    names += [*(f"zz(site={site})" for site in range(4)), "charge_correlation(sites=[1, 2], connected=true)"]
    result = run_job({"model": HUBBARD_MODEL, "observables": observables, "truncation": {"cutoff": [1e-2, 1e-3]}})
    labels = [(point["observable"], point["cutoff"]) for point in result["points"]]
    assert labels == [(name, cutoff) for name in names for cutoff in (1e-2, 1e-3)]
    assert [table["points"] for table in result["convergence"]] == [[index, index + 1] for index in range(0, 16, 2)]
    assert result["initial_values"][1:] == [point["initial_values"] for point in result["points"][2::2]]


@pytest.mark.parametrize("observable", [TWO_TIME_CORRELATORS[index] for index in (0, 2, 3)], ids=str)
def test_sum_rule_holds_without_truncation(run_job, observable):
    states = [*BASIS_STATES, MIXED_STATE, *DOPED_STATES]
    for job in (make_hubbard_job(observable, states), make_hubbard_job(observable, [FERMI_SEA])):
        points = run_job(job)["points"]
        sums, expected_sums = (np.array(points[0]["sum_rule"][key], float) for key in ("values", "expected_values"))
        np.testing.assert_allclose(sums, np.sum([point["values"] for point in points], axis=0), atol=1e-12)
        # The last product state has unequal densities, and so no sum rule.
        np.testing.assert_allclose(sums[:4], expected_sums[:4], atol=1e-12)
        assert np.isnan(expected_sums[4:]).all()


def test_sum_rule_shows_what_truncation_loses(run_job):
    job = make_hubbard_job(TWO_TIME_CORRELATORS[0], [MIXED_STATE], 0.02, steps=6)
    sum_rule = run_job(job)["points"][0]["sum_rule"]
    assert sum_rule["expected_values"] == [[0.125] * 6]
    assert sum_rule["values"][0][-1] < 0.12


@pytest.mark.parametrize(
    "settings", [{"truncation": {"cutoff": [1e-2, 3e-3, 1e-3]}}, {"accuracy": {"tolerance": 1e-2}}]
)
@pytest.mark.parametrize(
    ("observable", "states"),
    [
        (TWO_TIME_CORRELATORS[2], [NEEL_STATE, MIXED_STATE]),
        (TWO_TIME_CORRELATORS[5], [NEEL_STATE, MIXED_STATE]),
        ({"correlator": "otoc", "source": 0, "probes": "all"}, [NEEL_STATE, MIXED_STATE]),
        ({"quantity": "spin_correlation", "sites": [0, "all"], "connected": True}, BASIS_STATES),
    ],
    ids=str,
)
def test_error_bars_cover_the_errors(run_job, observable, states, settings):
    job = make_hubbard_job(observable, states, steps=6, time_step=0.1)
    del job["truncation"]
    points = run_job(job | settings)["points"]
    errors = abs([get_complex_values(point) for point in points] - compute_expected_values(job, points))[..., 1:]
    bars = np.array([point["errors"] for point in points])
    assert errors.max() > 1e-7
    assert (errors <= bars).all()
    if "accuracy" in settings:
        assert bars.max() <= 1e-2
        assert {point["stop_reason"] for point in points} == {"tolerance"}
    else:
        assert bars.max() < 30 * errors.max()


@pytest.mark.parametrize("limit", [{}, {"max_weight": 4}, {"max_majorana_length": 6}], ids=str)
@pytest.mark.parametrize("observable", [{"sites": [0, 3]}, {"sites": [0, "all"], "connected": True}], ids=str)
def test_error_bars_of_factors_cover_a_list_of_cutoffs(run_job, observable, limit):
    job = make_hubbard_job({"quantity": "charge_correlation"} | observable, BASIS_STATES, steps=6, time_step=0.1)
    job["truncation"] = {"cutoff": [1e-2, 3e-3, 1e-3]} | limit
    points = run_job(job)["points"]
    errors = abs([get_complex_values(point) for point in points] - compute_expected_values(job, points))[..., 1:]
    assert errors.max() > 1e-7
    assert (errors <= np.array([point["errors"] for point in points])).all()


@pytest.mark.parametrize(
    "settings", [{"truncation": {"cutoff": [9e-4, 3e-4, 1e-4]}}, {"accuracy": {"tolerance": 0.03, "max_terms": 1000}}]
)
@pytest.mark.parametrize(
    ("observable", "exponent"),
    [
        ({"correlator": "spin", "source": 0, "probes": [0], "axis": "x"}, 1),
        ({"quantity": "spin_correlation", "sites": [0, 1], "axis": "x"}, 2),
    ],
    ids=str,
)
def test_error_bars_cover_the_errors_of_central_spins(run_job, observable, exponent, settings):
    """Spins 0 and 1 each precess in the field of 30 bath spins, whose truncated branches all have one sign."""
    bath_count = 30
    terms = [{"pauli": f"Z{index % 2} Z{2 + index}", "coefficient": 1 / bath_count} for index in range(2 * bath_count)]
    model = {"type": "hamiltonian", "qubits": 2 + 2 * bath_count, "terms": terms, "time_step": 0.02, "steps": 10}
    job = {"model": model, "initial_states": ["++" + "00" * bath_count], "observable": observable}
    point = run_job(job | settings)["points"][-1]
    expected_values = np.cos(0.04 * np.arange(1, 11)) ** exponent / 4
    assert (abs(np.array(point["estimates"][0]) - expected_values) <= point["errors"][0]).all()


@pytest.mark.parametrize("max_terms", [3, 300])
def test_missed_tolerance_leaves_no_step_without_a_value_and_a_bar(run_job, max_terms):
    job = make_hubbard_job(TWO_TIME_CORRELATORS[2], [NEEL_STATE, MIXED_STATE], steps=8, time_step=0.1)
    del job["truncation"]
    points = run_job(job | {"accuracy": {"tolerance": 1e-4, "max_terms": max_terms}})["points"]
    assert len(points[0]["steps"]) < 8
    errors = abs([get_complex_values(point) for point in points] - compute_expected_values(job, points))[..., 1:]
    assert (errors <= np.array([point["errors"] for point in points])).all()


def test_error_bars_of_an_output_step_are_no_smaller_than_those_of_its_series(run_job):
    """The series shows how much a value has changed, and a single output step does not."""
    job = make_hubbard_job(
        {"correlator": "otoc", "source": 0, "probes": [0]}, [NEEL_STATE], [1e-4, 1.1e-4, 2e-4], steps=8
    )
    series_bar = run_job(job)["points"][0]["errors"][0][-1]
    job["model"]["output_steps"] = [8]
    assert run_job(job)["points"][0]["errors"][0][0] >= 0.9 * series_bar


def test_points_do_not_depend_on_threads(run_job):
    observables = [
        {"correlator": "green", "source": 5, "probes": "all"},
        {"correlator": "otoc", "source": 5, "probes": "all"},
        {"quantity": "spin_correlation", "sites": [5, "all"], "connected": True},
    ]
    job = {"model": HUBBARD_MODEL | {"size": [3, 3]}, "observables": observables, "truncation": {"cutoff": 1e-4}}
    assert run_job(job, threads=1)["points"] == run_job(job, threads=3)["points"]


@pytest.mark.parametrize(
    ("cutoff", "state_count"), [(5e-5, 1), ([8e-4, 2e-4, 5e-5], 1), (5e-5, 17)], ids=["cutoff", "list", "many_states"]
)
def test_distant_sites_are_uncorrelated(run_job, cutoff, state_count):
    """A truncated product of these two spins is far from the product of their means."""
    model = {"type": "hubbard", "size": [8, 8], "interaction": 4, "time_step": 0.05, "steps": 8}
    model["occupations"] = ["neel"] * state_count
    correlation = {"quantity": "spin_correlation", "sites": [[1, 1], [6, 6]]}
    observables = [correlation, correlation | {"connected": True}]
    observables += [{"quantity": "spin", "site": site} for site in correlation["sites"]]
    points = run_job({"model": model, "observables": observables, "truncation": {"cutoff": cutoff}})["points"]
    finest_points = [point for point in points if point["cutoff"] == 5e-5]
    moment, connected, first_mean, second_mean = (point["values"][-1][-1] for point in finest_points)
    assert abs(connected) < 1e-9
    assert abs(moment - first_mean * second_mean) < 2e-4


@pytest.mark.parametrize("limit", [{"max_weight": 3}, {"max_xy_weight": 2}, {"max_majorana_length": 2}], ids=str)
def test_weight_limit_applies_to_each_factor(run_job, limit):
    """The light cones of the two sites do not overlap, so the correlation is the product of their truncated means."""
    model = {"type": "hubbard", "size": [1, 20], "interaction": 4, "time_step": 0.2, "steps": 3}
    observables = [{"quantity": "spin_correlation", "sites": [2, 17]}]
    observables += [{"quantity": "spin", "site": site} for site in (2, 17)]
    points = run_job({"model": model, "observables": observables, "truncation": {"cutoff": 0} | limit})["points"]
    moments, first_means, second_means = (np.array(point["values"][0]) for point in points)
    assert points[1]["steps"][-1]["retained_fraction"] < 0.999
    np.testing.assert_allclose(moments, first_means * second_means, atol=1e-12)


@pytest.mark.parametrize(
    "fields",
    [
        {"truncation": {}, "accuracy": {"tolerance": 1e-3}},
        {"resources": {"partition_capacity": 10**6}},
        {"checkpoint": {"keep_operator": True}},
        {"observable": {"quantity": "spin_correlation", "sites": [1, 0]}},
        {"model": HUBBARD_MODEL | {"occupations": {"singlets": "columnar"}}},
    ],
    ids=str,
)
def test_plain_correlation_is_a_product_where_factors_do_not_apply(run_job, fields):
    job = make_hubbard_job({"quantity": "spin_correlation", "sites": [0, 3]}, [NEEL_STATE]) | fields
    assert "evaluation" not in run_job(job)["points"][0]


def test_dot_product_of_distant_spins_shows_no_long_range_order(run_job):
    """The light cones of the two sites do not overlap, and the transverse means are 0 (bug 1122)."""
    model = {"type": "hubbard", "size": [1, 24], "interaction": 4, "time_step": 0.05, "steps": 10, "order": 2}
    observables = [{"quantity": "spin", "site": site} for site in (5, 17)]
    observables.append({"quantity": "spin_dot_product", "sites": [5, 17]})
    points = run_job({"model": model, "observables": observables, "truncation": {"cutoff": 1e-4}})["points"]
    first_mean, second_mean, moment = (point["values"][0][-1] for point in points)
    assert abs(moment - first_mean * second_mean) < 1e-3


@pytest.mark.parametrize("cutoff", EXACT_CUTOFFS)
@pytest.mark.parametrize(
    "fields",
    [{"model": HUBBARD_MODEL}, {"model": ISING_MODEL, "initial_states": ["0+r1-", "00000"]}],
    ids=["hubbard", "ising"],
)
def test_dot_product_from_factors_equals_the_product(run_job, fields, cutoff):
    job = fields | {"observable": {"quantity": "spin_dot_product", "sites": [1, "all"]}}
    expected = run_job(job | {"truncation": {"cutoff": 0}, "checkpoint": {"keep_operator": True}})
    result = run_job(job | {"truncation": {"cutoff": cutoff}})
    assert result["initial_values"] == expected["initial_values"]
    assert result["points"][3]["evaluation"] == "factors"
    for point, expected_point in zip(result["points"], expected["points"], strict=True):
        assert point["observable"] == expected_point["observable"]
        np.testing.assert_allclose(point["values"], expected_point["values"], rtol=0, atol=1e-10)


def test_plain_map_has_factors_for_all_other_sites(run_job):
    points = run_job(make_hubbard_job({"quantity": "spin_correlation", "sites": [1, "all"]}, [NEEL_STATE]))["points"]
    assert [point["observable"] for point in points] == [f"spin_correlation(sites=[1, {site}])" for site in range(4)]
    assert [point.get("evaluation") for point in points] == ["factors", None, "factors", "factors"]


def test_export_of_a_plain_correlation_is_the_product(run_job):
    job = make_hubbard_job({"quantity": "spin_correlation", "sites": [0, 3]}, [NEEL_STATE], hopping=0)
    operator = run_job(job, subcommand="export")
    assert sorted(qubits for _, qubits, _ in operator["terms"]) == [[0, 3], [0, 7], [3, 4], [4, 7]]


CONNECTED = {"quantity": "spin_correlation", "sites": [0, 1], "connected": True}
PREPARATION = {"gates": [{"pauli": "X0 X1", "angle": 0.3}]}


@pytest.mark.parametrize(
    ("observable", "states", "fields", "message"),
    [
        (
            TWO_TIME_CORRELATORS[0],
            BASIS_STATES,
            {"truncation": {"max_terms": 100}},
            "conflicts with truncation.max_terms",
        ),
        (
            CONNECTED,
            BASIS_STATES,
            {"truncation": {"max_terms": 100}},
            "connected: true conflicts with truncation.max_terms",
        ),
        (TWO_TIME_CORRELATORS[0], BASIS_STATES, {"gradient": True}, 'conflicts with "gradient"'),
        (TWO_TIME_CORRELATORS[0], [NEEL_STATE] * 257, {}, "at most 256 initial states, got 257"),
        (TWO_TIME_CORRELATORS[5], BASIS_STATES, {"prepare": PREPARATION}, '"green" requires a job without "prepare"'),
        ({"correlator": "otoc", "source": 0, "probes": "all"}, DOPED_STATES, {}, "basis states or maximally mixed"),
        ({"correlator": "spin", "source": 0, "probes": [1, [0, 1]]}, BASIS_STATES, {}, "probe [0,1] is repeated"),
        ({"correlator": "current", "source": [0, 3], "probes": "all"}, BASIS_STATES, {}, "that a hopping term joins"),
        ({"correlator": "spin", "source": 0}, BASIS_STATES, {}, 'missing field "probes"'),
        (CONNECTED, [FERMI_SEA], {}, "true requires initial states that are basis states"),
        (CONNECTED, BASIS_STATES, {"checkpoint": {"keep_operator": True}}, "neither exported nor kept"),
        (CONNECTED | {"sites": ["all", 1]}, BASIS_STATES, {}, 'expected "all"'),
        ({"quantity": "spin", "site": 0, "connected": True}, BASIS_STATES, {}, "connected"),
    ],
)
def test_unsupported_job_is_refused_with_the_cause(run_command, observable, states, fields, message):
    job = make_hubbard_job(observable, states) | fields
    assert message in run_command("run", "-", job=job, exit_code=2).stderr


def test_manual_example_has_a_point_for_each_probe_and_cutoff(run_job):
    text = (Path(__file__).resolve().parents[2] / "docs/correlators.md").read_text()
    points = run_job(json.loads(text.partition("```json\n")[2].partition("```")[0]))["points"]
    assert [point["correlator"]["probe"] for point in points[::2]] == 2 * [[site] for site in range(6)]
