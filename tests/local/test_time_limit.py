"""`accuracy` without a tolerance, and accuracy.max_seconds."""

import pytest

JOB = {
    "model": {"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.05, "steps": 24},
    "observable": {"quantity": "spin", "site": 1},
}


@pytest.mark.parametrize("tolerance", [{}, {"tolerance": 1e-4}])
def test_job_that_states_the_converted_limit_has_the_same_points(run_job, tolerance):
    result = run_job(JOB | {"accuracy": tolerance | {"max_seconds": 1}})
    assert result["accuracy"].keys() == {"max_terms", *tolerance}
    assert run_job(JOB | {"accuracy": result["accuracy"]})["points"] == result["points"]


def test_time_limit_skips_term_limits_that_are_too_small_for_a_gradient(run_job):
    """The observable has 1,035 terms, and the first pilot allows 625."""
    job = {
        "qubits": 46,
        "circuit": {"gates": [{"pauli": "X0", "angle": {"parameter": "angle"}}], "repeat": 10},
        "parameters": [{"angle": 0.01}],
        "observable": [{"pauli": f"Z{i} Z{j}", "coefficient": 1} for i in range(1, 46) for j in range(i)],
        "initial_states": ["0" * 46],
        "gradient": True,
        "symmetry": False,
    }
    result = run_job(job | {"accuracy": {"tolerance": 0.01, "max_seconds": 400}})
    assert result["accuracy"] == {"tolerance": 0.01, "max_terms": 2500}
    assert result["points"] == run_job(job | {"accuracy": result["accuracy"]})["points"]


def test_stated_term_limit_bounds_the_converted_one(run_job):
    result = run_job(JOB | {"accuracy": {"max_seconds": 1000, "max_terms": 5000}})
    assert result["accuracy"] == {"max_terms": 5000}
    assert "warning" not in result
    (point,) = result["points"]
    assert (point["cutoff"], point["truncation"], point["stop_reason"]) == (None, {"max_terms": 5000}, "max_terms")
    (expected,) = run_job(JOB | {"truncation": point["truncation"]})["points"]
    assert point["operator_digest"] == expected["operator_digest"]
    assert point["uncorrected_values"] == expected["values"]


@pytest.mark.parametrize("max_terms", [1, 1000, 5000])
def test_missed_tolerance_leaves_no_step_without_a_value_and_a_bar(run_job, max_terms):
    (point,) = run_job(JOB | {"accuracy": {"tolerance": 1e-4, "max_terms": max_terms}})["points"]
    assert len(point["steps"]) < JOB["model"]["steps"]
    for key in ("values", "estimates", "errors"):
        assert [type(value) for value in point[key][0]] == [float] * JOB["model"]["steps"]
