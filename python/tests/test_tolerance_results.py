"""What arrays, tables and plots show of a job with a tolerance."""

import numpy as np
import pytest
from matplotlib.figure import Figure

import paulimesh
from paulimesh import plots

MODEL = {"type": "hubbard", "size": [4, 4], "interaction": {"parameter": "u"}, "time_step": 0.05, "steps": 20}
SWEEP = {
    "model": MODEL,
    "parameters": [{"u": interaction} for interaction in (0, 4, 8)],
    "observable": {"quantity": "spin", "site": 5},
}


@pytest.fixture(scope="module")
def result():
    with pytest.warns(paulimesh.AccuracyWarning, match="tolerance missed at 2 of 3 points"):
        return paulimesh.run(
            SWEEP | {"accuracy": {"tolerance": 0.01, "max_terms": 3000, "trotter_error": True}}, threads=2
        )


def test_values_are_the_estimates(result):
    exact = paulimesh.run(SWEEP | {"parameters": [{"u": 0}], "truncation": {"cutoff": 0}}, threads=1)
    assert np.all(np.abs(result.values[0] - exact.values[0]) <= result.errors[0])
    np.testing.assert_array_equal(result.values, result.estimates)
    assert np.nanmax(np.abs(result.values - result.uncorrected_values)) > 0
    np.testing.assert_array_equal(exact.values, exact.uncorrected_values)


def test_repetitions_beyond_the_finest_run_have_values_and_errors(result):
    assert result.values.shape == result.errors.shape == (3, 1, 20)
    assert np.isfinite([result.values, result.errors]).all()
    assert np.isnan(result.uncorrected_values[:, 0, -1]).tolist() == [False, True, True]
    assert "tolerance missed" in repr(result)
    last_row = result.to_dataframe().iloc[-1]
    assert (last_row["time"], last_row["trusted"], last_row["value"]) == (1, False, result.values[-1, 0, -1])
    assert result.to_xarray().attrs["warning"] == result.warning


def test_table_joins_points_with_cutoffs_and_with_term_budgets():
    with pytest.warns(paulimesh.AccuracyWarning):
        mixed = paulimesh.run(SWEEP | {"accuracy": {"tolerance": 0.01, "max_terms": 5000}}, threads=2)
    assert (mixed.points[0].truncation, mixed.points[1].truncation) == (None, {"max_terms": 5000})
    first_rows = mixed.to_dataframe().query("repetition == 1").iloc[:2]
    assert first_rows[["cutoff", "max_terms", "threshold"]].isna().to_numpy().tolist() == [
        [False, True, True],
        [True, False, False],
    ]
    assert plots.plot_values(mixed, Figure().subplots()).get_xlim()[1] >= 1


def test_result_without_uncorrected_values_keeps_its_values(result):
    """Earlier versions stored the plain values in `values`, and only the computed repetitions."""
    point = dict(result.document["points"][2])
    point["values"] = point.pop("uncorrected_values")
    point |= {
        key: [point[key][0][: len(point["steps"])]] for key in ("values", "estimates", "errors", "trotter_errors")
    }
    stored = paulimesh.Result({**result.document, "points": [point]})
    assert stored.values.tolist() == stored.uncorrected_values.tolist() == [point["values"]]


@pytest.mark.parametrize(
    ("plot", "end", "label"), [(plots.plot_values, 1, "error above 0.01"), (plots.plot_sweep, 8, "tolerance missed")]
)
def test_plots_show_the_missed_tolerance_and_the_trotter_error(result, plot, end, label):
    axes = plot(result, Figure().subplots())
    assert axes.get_xlim()[1] >= end
    assert axes.get_title().startswith("tolerance missed")
    assert {label, "with the Trotter error"} <= set(axes.get_legend_handles_labels()[1])
