"""Correlations in pair states whose signal is below all coarse cutoffs, and absent from the correction (bug 1126)."""

import pytest

PAIRS = [[0, 1], [2, 3], [4, 5], [6, 7]]


@pytest.mark.parametrize("max_term_count", [3e3, pytest.param(2e4, marks=pytest.mark.large)])
def test_bar_covers_a_correlation_whose_signal_is_below_all_cutoffs(run_job, max_term_count):
    expected = 0.005136616  # From a state vector.
    model = {"type": "hubbard", "size": [2, 4], "interaction": 8, "time_step": 0.05, "steps": 16, "order": 2}
    job = {
        "model": model | {"occupations": {"triplets": PAIRS}},
        "observable": {"quantity": "spin_correlation", "sites": [0, 7]},
        "accuracy": {"tolerance": 0.005, "max_terms": max_term_count},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["values"][0][-1] - expected) <= point["errors"][0][-1]
