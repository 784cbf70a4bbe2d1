"""Jobs with truncation.max_terms, through the command line."""

import json
import math

import numpy as np
import pytest
from test_run import read_terminal_output

from benchmarks.accuracy.exact_circuits import solve_circuit
from benchmarks.accuracy.exact_hubbard import solve_hubbard
from benchmarks.accuracy.problems import build_bond_layer, build_circuit, build_hubbard, build_site_layer

ISING_JOB = build_circuit([build_bond_layer([3, 4], Z=-0.05), build_site_layer([3, 4], X=-0.1)], 24, "0" * 12, ["Z5"])
HUBBARD_JOB = build_hubbard([3, 3], 4, 0.025, 24, {"quantity": "spin", "site": 4})
# Its angles are too large for a reference state.
KICKED_JOB = build_circuit([build_site_layer([2, 4], X=0.7), build_bond_layer([2, 4], Z=0.6)], 5, "0" * 8, ["Z1"])
JOBS = {"ising": ISING_JOB, "hubbard": HUBBARD_JOB, "kicked": KICKED_JOB}


def add_budget(job, max_terms):
    return job | {"truncation": {"max_terms": max_terms}}


def solve_job(job):
    return np.array((solve_hubbard if "model" in job else solve_circuit)(job)["values"])


@pytest.mark.parametrize("name", JOBS)
def test_point_has_the_documented_fields(run_job, name):
    result = run_job(add_budget(JOBS[name], 1e3))
    (point,) = result["points"]
    assert (point["cutoff"], point["truncation"], point["finished"]) == (None, {"max_terms": 1000}, True)
    assert not {"errors", "trusted_repetitions", "stop_reason"} & set(point)
    assert "tolerance" not in result
    assert ("corrections" in point) == (name != "kicked")
    assert point["estimates"] == np.add(point["values"], point.get("corrections", 0)).tolist()
    assert 500 < result["statistics"]["peak_stored_term_count"] <= 1000
    norms = [step["retained_norm_squared"] + step["truncated_norm_squared"] for step in point["steps"]]
    assert norms == pytest.approx([0.125 if name == "hubbard" else 1] * len(norms), rel=1e-6)
    last_step = point["steps"][-1]
    assert last_step["threshold"] > 0
    assert abs(last_step["rule_norm_change"]) < last_step["truncated_norm_squared"]


def test_cutoff_point_lacks_the_fields_of_a_budget(run_job):
    (point,) = run_job(ISING_JOB | {"truncation": {"cutoff": 1e-2}})["points"]
    assert not {"truncation", "estimates", "threshold", "rule_norm_change"} & {*point, *point["steps"][0]}


@pytest.mark.parametrize("name", JOBS)
def test_points_depend_on_neither_threads_nor_instruction_set(run_job, monkeypatch, name):
    job = add_budget(JOBS[name], 2000)
    expected_text = json.dumps(run_job(job, threads=1)["points"])
    for thread_count, instruction_set in [(3, "avx512"), (2, "avx2"), (5, "baseline")]:
        monkeypatch.setenv("PAULIMESH_INSTRUCTION_SET", instruction_set)
        assert json.dumps(run_job(job, threads=thread_count)["points"]) == expected_text


def test_earlier_steps_do_not_depend_on_repeat(run_job):
    short_job = ISING_JOB | {"circuit": ISING_JOB["circuit"] | {"repeat": 13}}
    short_point, long_point = (run_job(add_budget(job, 1000))["points"][0] for job in (short_job, ISING_JOB))
    assert short_point["estimates"][0] == long_point["estimates"][0][:13]
    assert short_point["steps"] == long_point["steps"][:13]


@pytest.mark.parametrize("name", ["ising", "hubbard"])
def test_estimates_agree_with_a_state_vector_and_improve_on_the_values(run_job, name):
    (point,) = run_job(add_budget(JOBS[name], 2000))["points"]
    exact_values = solve_job(JOBS[name])
    value_errors, estimate_errors = (np.abs(point[key][0] - exact_values) for key in ("values", "estimates"))
    assert estimate_errors.max() < min(5e-3, value_errors.max() / 2)
    assert np.all(value_errors <= [step["truncated_l1"] for step in point["steps"]])


def test_ample_budget_is_exact(run_job):
    job = build_circuit([build_site_layer([2, 3], X=0.7), build_bond_layer([2, 3], Z=0.6)], 5, "0+1r00", ["Z1"])
    (point,) = run_job(add_budget(job, 1e9))["points"]
    assert point["estimates"][0] == pytest.approx(solve_job(job), abs=1e-6)


def test_each_point_and_state_equals_its_own_job(run_job):
    model = {"type": "ising", "size": [3, 3], "field": {"parameter": "h"}, "time_step": 0.03, "steps": 12}
    job = add_budget({"model": model, "observable": {"quantity": "spin"}}, 300)
    parameters, states = [{"h": 1}, {"h": 2}], ["0" * 9, "0+1-0r0l1"]
    points = run_job(job | {"parameters": parameters, "initial_states": states})["points"]
    for point, values in zip(points, parameters, strict=True):
        for index, state in enumerate(states):
            (expected,) = run_job(job | {"parameters": [values], "initial_states": [state]})["points"]
            assert point["estimates"][index] == expected["estimates"][0]
            assert point["operator_digest"] == expected["operator_digest"]


def test_export_is_the_operator_of_the_values(run_job):
    job = add_budget(ISING_JOB, 1000)
    job["observable"] = [*job["observable"], {"pauli": "I", "coefficient": 2}]
    (point,) = run_job(job)["points"]
    terms = run_job(job, subcommand="export")["terms"]
    assert len(terms) == point["steps"][-1]["term_count"] + 1
    assert math.fsum(term[2] for term in terms if set(term[0]) <= {"Z"}) == pytest.approx(point["values"][0][-1])
    norm_squared = math.fsum(term[2] ** 2 for term in terms if term[0])
    assert norm_squared == pytest.approx(point["steps"][-1]["retained_norm_squared"])


@pytest.mark.parametrize("memory", ["100", "32MiB"])
def test_budget_beyond_the_memory_is_refused(run_job, memory):
    refused = run_job(add_budget(HUBBARD_JOB, 1e8), "--memory", memory, exit_code=3)
    assert (refused["state"], refused["error"]["kind"]) == ("refused", "memory")
    (point,) = refused["points"]
    assert not point["finished"]
    assert len(point["estimates"][0]) == len(point["values"][0]) == len(point["steps"]) < 24


def test_table_names_the_budget_and_shows_estimates(binary, tmp_path):
    path = tmp_path / "job.json"
    path.write_text(json.dumps(add_budget(ISING_JOB, 500)))
    lines = read_terminal_output(binary, "run", path).splitlines()
    assert lines[0] == "Point 0, max_terms 500"
    assert lines[1].split() == ["step", "estimate", "value", "retained", "terms"]
    assert "no error estimate" in lines[-2]


def test_estimate_extrapolates_from_smaller_budgets(run_job):
    job = add_budget(ISING_JOB, 16_000)
    statistics = run_job(job)["statistics"]
    full_count = run_job(add_budget(job, 4000))["statistics"]["peak_term_count"]
    estimate = run_job(job, "--pilot-terms", 2 * full_count, "--pilot-seconds", 600, subcommand="estimate")
    assert [pilot["truncation"]["max_terms"] for pilot in estimate["pilots"]] == [1000, 4000]
    assert (estimate["cutoff"], estimate["truncation"]) == (None, {"max_terms": 16_000})
    assert estimate["peak_term_count"] == pytest.approx(statistics["peak_term_count"], rel=0.3)


def test_estimate_measures_an_operator_that_fits_a_pilot(run_job, binary, tmp_path):
    job = add_budget(build_circuit([build_site_layer([1, 2], X=0.7)], 3, "00", ["Z0 Z1"]), 1e9)
    estimate = run_job(job, subcommand="estimate")
    assert (estimate["method"], estimate["peak_term_count"], estimate["fits_memory"]) == ("measured", 4, True)
    path = tmp_path / "job.json"
    path.write_text(json.dumps(job))
    assert read_terminal_output(binary, "estimate", path).split()[0] == "max_terms"


def test_estimate_respects_its_time_limit(run_command):
    process = run_command("estimate", "-", "--pilot-seconds", 1e-9, job=add_budget(ISING_JOB, 1e6), exit_code=1)
    assert "the first pilot exceeds --pilot-seconds" in process.stderr
