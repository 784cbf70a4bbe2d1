"""A job with the cutoff that a tolerance job reports computes the same operator."""

import pytest


@pytest.mark.parametrize(("coefficient", "relative_tolerance"), [(1, 0.1), (1e14, 0.1), (1e-14, 0.1), (1, 1e-13)])
def test_reported_cutoff_gives_the_same_operator(run_job, coefficient, relative_tolerance):
    job = {
        "model": {"type": "hubbard", "size": [1, 3], "interaction": 4, "time_step": 0.02, "steps": 6},
        "observable": [{"pauli": "Z1", "coefficient": coefficient}],
    }
    (expected,) = run_job(job | {"accuracy": {"tolerance": relative_tolerance * coefficient}})["points"]
    (actual,) = run_job(job | {"truncation": {"cutoff": expected["cutoff"]}})["points"]
    assert actual["steps"] == expected["steps"]
    assert actual["operator_digest"] == expected["operator_digest"]
