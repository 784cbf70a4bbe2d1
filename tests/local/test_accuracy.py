"""Error bars, tolerances and verdicts of agreement."""

import json
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest


def build_model(size=(1, 5), **fields):
    return {"type": "hubbard", "size": size, "interaction": 4, "time_step": 0.1, "steps": 8, **fields}


def compute_exact(run_job, job):
    exact_job = {key: value for key, value in job.items() if key != "accuracy"} | {"truncation": {"cutoff": 0}}
    return run_job(exact_job)["points"][0]


def assert_errors_cover(point, exact_values):
    count = len(point["steps"])
    assert count > 0
    estimates, expected, errors = (
        np.array(rows, float)[:, :count] for rows in (point["estimates"], exact_values, point["errors"])
    )
    assert np.all(np.abs(estimates - expected) <= errors)


SPIN = {"quantity": "spin", "site": 1}


def test_tolerance_is_met_and_does_not_depend_on_threads(run_job):
    job = {"model": build_model(), "observable": SPIN, "accuracy": {"tolerance": 1e-2}}
    (point,) = run_job(job)["points"]
    assert (point["trusted_repetitions"], point["stop_reason"]) == ([8], "tolerance")
    assert 0 < max(point["errors"][0]) <= 1e-2
    assert_errors_cover(point, compute_exact(run_job, job)["values"])
    assert run_job(job, threads=1)["points"] == [point]


def test_reported_cutoff_reproduces_the_values_of_a_mean(run_job):
    job = {"model": build_model(steps=3), "observable": {"quantity": "double_occupancy"}}
    (point,) = run_job(job | {"accuracy": {"tolerance": 1e-2}})["points"]
    (plain,) = run_job(job | {"truncation": {"cutoff": point["cutoff"]}})["points"]
    assert (plain["values"], plain["operator_digest"]) == (point["uncorrected_values"], point["operator_digest"])
    assert point["values"] == point["estimates"]


def test_point_names_the_rule_that_reproduces_it(run_job):
    """Bug 1601."""
    job = {"model": build_model(steps=3), "observable": {"quantity": "double_occupancy"}}
    (point,) = run_job(job | {"accuracy": {"tolerance": 1e-2}})["points"]
    (plain,) = run_job(job | {"truncation": {"cutoff": point["cutoff"], "rule": point["rule"]}})["points"]
    assert (point["rule"], plain["operator_digest"]) == ("gates", point["operator_digest"])
    assert "errors" not in plain


def test_term_limit_ends_the_trusted_repetitions(run_job):
    job = {"model": build_model(), "observable": SPIN, "accuracy": {"tolerance": 1e-4, "max_terms": 3000}}
    (point,) = run_job(job)["points"]
    assert (point["finished"], point["stop_reason"]) == (True, "max_terms")
    assert 0 < point["trusted_repetitions"][0] < 8
    assert_errors_cover(point, compute_exact(run_job, job)["values"])


def test_missed_tolerance_is_reported_and_lists_keep_their_length(run_command):
    accuracy = {"tolerance": 1e-3, "max_terms": 3000, "trotter_error": True}
    job = {"model": build_model((4, 4), steps=30), "observable": SPIN, "accuracy": accuracy}
    process = run_command("run", "-", "--quiet", "--threads", 2, job=job)
    result = json.loads(process.stdout)
    (point,) = result["points"]
    expected = f"within 0.001 for {point['trusted_repetitions'][0]} of 30 repetitions; raise accuracy.max_terms"
    assert result["warning"] == f"tolerance missed: {expected}"
    assert result["warning"] in process.stderr
    for key in ("values", "uncorrected_values", "estimates", "errors", "corrections", "trotter_errors"):
        (row,) = point[key]
        assert (len(row), row[0] is None, row[-1] is None) == (
            30,
            False,
            key in ("uncorrected_values", "corrections"),
        ), key


def test_each_cutoff_of_a_list_has_error_bars(run_job):
    job = {"model": build_model(), "observable": SPIN, "truncation": {"cutoff": [1e-3, 1e-4, 1e-2]}}
    exact_values = compute_exact(run_job, job)["values"]
    points = run_job(job)["points"]
    for point in points:
        assert_errors_cover(point, exact_values)
    assert points[1]["errors"][0][-1] < min(points[0]["errors"][0][-1], points[2]["errors"][0][-1])


def test_mean_is_as_accurate_as_a_site(run_job):
    # On a torus with a Neel state, all sites have one double occupancy.
    job = {"model": build_model((6, 6), boundary="periodic", interaction=0, time_step=0.05, steps=4)}
    quantities = [{"quantity": "double_occupancy"}, {"quantity": "double_occupancy", "site": 0}]
    mean, site = run_job(job | {"observables": quantities, "truncation": {"cutoff": 1e-3}})["points"]
    exact_value = run_job(job | {"observable": quantities[1], "truncation": {"cutoff": 1e-8}})["points"][0]["values"]
    mean_error, site_error = (np.max(np.abs(np.array(point["values"]) - exact_value)) for point in (mean, site))
    assert mean_error < 2 * site_error


def test_energy_does_not_depend_on_its_unit(run_job):
    def compute_energies(unit):
        model = build_model(hopping=unit, interaction=4 * unit, time_step=0.125 / unit, steps=3)
        job = {"model": model, "observable": {"quantity": "energy"}, "truncation": {"cutoff": 1e-2}}
        return np.array(run_job(job)["points"][0]["values"]) / unit

    assert np.array_equal(compute_energies(1 / 64), compute_energies(1))


@pytest.mark.parametrize(
    "truncation",
    [{"cutoff": [0.12, 0.11, 0.1]}, {"cutoff": [1e-5, 1e-6, 1e-7], "max_weight": 2}],
    ids=["same_terms", "weight_limit"],
)
def test_equal_values_are_no_agreement_while_weight_is_truncated(run_job, truncation):
    job = {"model": build_model(), "observable": SPIN, "truncation": truncation}
    exact_values = compute_exact(run_job, job)["values"]
    result = run_job(job)
    (table,) = result["convergence"]
    assert max(step["spread"] for step in table["steps"]) < 1e-3
    true_errors = np.abs(np.array(result["points"][-1]["values"][0]) - exact_values[0])
    assert true_errors[-1] > 1e-2
    assert np.all(true_errors[: table["last_agreeing_step"]] <= 1e-3)
    assert_errors_cover(result["points"][-1], exact_values)


def test_tolerance_counts_a_weight_limit(run_job):
    job = {"model": build_model(), "observable": SPIN, "accuracy": {"tolerance": 1e-3}, "truncation": {"max_weight": 3}}
    (point,) = run_job(job)["points"]
    assert point["stop_reason"] == "no_improvement"
    assert_errors_cover(point, compute_exact(run_job, job)["values"])


def test_gradient_errors_cover_the_exact_gradient(run_job):
    model = build_model(interaction={"parameter": "u"}, steps=4)
    job = {"model": model, "observable": SPIN, "parameters": [{"u": 3}], "gradient": True}
    (point,) = run_job(job | {"accuracy": {"tolerance": 1e-2}})["points"]
    true_error = abs(point["gradients"][0]["u"] - compute_exact(run_job, job)["gradients"][0]["u"])
    assert 0 < true_error <= point["gradient_errors"][0]["u"] < 0.1


@pytest.mark.parametrize("order", [1, 2])
def test_trotter_error_is_near_the_true_one(run_job, order):
    job = {"model": build_model((2, 2), order=order, time_step=0.2, steps=4), "observable": SPIN}
    (point,) = run_job(job | {"accuracy": {"tolerance": 1e-6, "trotter_error": True}})["points"]
    fine_job = job | {"model": build_model((2, 2), order=2, time_step=0.2 / 32, steps=128)}
    true_error = np.max(np.abs(np.array(compute_exact(run_job, fine_job)["values"][0][31::32]) - point["estimates"][0]))
    assert 0.8 * true_error < point["trotter_errors"][0][-1] < 2 * true_error


def test_result_carries_its_model_and_times(run_job):
    model = build_model(time_step=0.25, steps=2)
    result = run_job({"model": model, "observable": SPIN, "truncation": {"cutoff": 1e-2}})
    assert result["model"] == {**model, "size": [1, 5]}
    assert (result["times"], result["initial_values"]) == ([0, 0.25, 0.5], [[-0.5]])


def test_time_dependent_model_is_carried_without_times(run_job):
    model = build_model(interaction={"values": [1, 2]}, steps=2)
    result = run_job({"model": model, "observable": SPIN, "accuracy": {"tolerance": 1e-2}})
    assert result["model"]["interaction"] == {"values": [1, 2]}
    assert "times" not in result


def test_site_map_equals_the_list_of_its_sites(run_job):
    job = {"model": build_model(steps=2), "truncation": {"cutoff": 1e-3}}
    expected = run_job(job | {"observables": [{"quantity": "spin", "site": site} for site in range(5)]})["points"]
    assert run_job(job | {"observable": {"quantity": "spin", "site": "all"}})["points"] == expected
    named = run_job(job | {"observables": [{"name": "m", "quantity": "spin", "site": "ALL"}]})["points"]
    assert named[3] == expected[3] | {"observable": "m(site=3)"}


def test_estimate_says_whether_a_tolerance_fits(run_job):
    job = {"model": build_model((4, 4), steps=6), "observable": SPIN}
    cheap = run_job(job | {"accuracy": {"tolerance": 0.1}}, "--pilot-terms", 50_000, subcommand="estimate")
    assert (cheap["fits_max_terms"], cheap["fits_memory"], cheap["trusted_repetitions"]) == (True, True, 6)
    costly_job = job | {"accuracy": {"tolerance": 1e-6, "max_terms": 100_000}}
    costly = run_job(costly_job, "--pilot-terms", 50_000, subcommand="estimate")
    assert not costly["fits_max_terms"]
    assert abs(costly["trusted_repetitions"] - run_job(costly_job)["points"][0]["trusted_repetitions"][0]) <= 1


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"accuracy": {"tolerance": 0}}, "accuracy.tolerance"),
        ({"accuracy": {"tolerence": 1e-3}}, "tolerence"),
        ({"accuracy": {"tolerance": 1e-3}, "truncation": {"cutoff": 1e-3}}, "truncation.cutoff"),
        ({"accuracy": {"tolerance": 1e-3}, "checkpoint": {"keep_operator": True}}, "keep_operator"),
    ],
)
def test_invalid_accuracy_is_refused(run_command, fields, message):
    job = {"model": build_model(), "observable": SPIN, **fields}
    assert message in run_command("run", "-", job=job, exit_code=2).stderr


@pytest.mark.large
def test_memory_of_a_sweep_does_not_follow_its_result(binary, tmp_path):
    points = ",".join(f'{{"a":{index}}}' for index in range(1000))
    (tmp_path / "job.json").write_text(
        '{"qubits":1,"circuit":{"layers":[[{"pauli":"X0","parameter":"a","scale":1e-4}]],"repeat":500},'
        '"observable":[{"pauli":"Z0","coefficient":1}],"initial_states":["0"],"truncation":{"cutoff":0},'
        f'"parameters":[{points}]}}'
    )
    command = [binary, "run", tmp_path / "job.json", "--threads", "2", "--quiet"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert len(process.stdout.read(75_000_000)) == 75_000_000
        peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
        process.stdout.read()
    assert process.returncode == 0
    assert peak_kib < 70_000
