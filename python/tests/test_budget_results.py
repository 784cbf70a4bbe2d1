import numpy as np
import pytest
from matplotlib import pyplot as plt
from qiskit import QuantumCircuit
from qiskit.primitives import StatevectorEstimator

import paulimesh
from paulimesh import plots
from paulimesh.estimator import Estimator

MODEL = {"type": "ising", "size": [3, 3], "field": {"parameter": "h"}, "time_step": 0.03, "steps": 12}


def build_budget_job(**fields):
    observable = {"quantity": "spin", "site": "all"}
    return paulimesh.build_model_job(MODEL, observables={"z": observable}, parameters=[{"h": 1}, {"h": 2}], **fields)


@pytest.fixture(scope="module")
def result():
    return paulimesh.run(build_budget_job(max_terms=1e2))


def build_quench_circuit():
    circuit = QuantumCircuit(6)
    for _ in range(12):
        circuit.rzz(0.15, [0, 1, 3, 4, 0, 1, 2], [1, 2, 4, 5, 3, 4, 5])
        circuit.rx(0.2, range(6))
    return circuit


def test_result_has_estimates_without_errors(result):
    point = result.points[1]
    assert (point.cutoff, point.truncation) == (None, {"max_terms": 100})
    assert (result.has_estimates, result.has_errors) == (True, False)
    assert np.abs(point.corrections).max() > 0
    np.testing.assert_array_equal(result.estimates[1], point.values + point.corrections)
    assert point.steps["threshold"].tolist() == [step["threshold"] for step in result.document["points"][1]["steps"]]
    with pytest.raises(paulimesh.InvalidInputError, match="max_terms has no error estimate"):
        _ = result.errors


def test_reported_truncation_reproduces_the_points(result):
    job = build_budget_job(truncation=result.points[0].truncation)
    assert paulimesh.run(job, threads=1).document["points"] == result.document["points"]


def test_tables_have_the_budget_and_the_estimates(result):
    frame = result.to_dataframe()
    assert frame["cutoff"].isna().all()
    assert set(frame["max_terms"]) == {100}
    assert {"threshold", "rule_norm_change"} <= set(frame)
    np.testing.assert_array_equal(frame["estimate"], result.estimates.ravel())
    dataset = result.to_xarray()
    assert dataset["estimate"].dims == ("observable", "parameter_point", "initial_state", "time")
    assert dataset.attrs["max_terms"] == 100
    np.testing.assert_array_equal(dataset["estimate"].to_numpy().ravel(), result.estimates.ravel())


def test_plots_show_the_estimates(result):
    try:
        axes = plots.plot_sweep(result)
        assert axes.get_ylabel() == "Expectation value (no error estimate)"
        assert "max_terms 100" in axes.lines[0].get_label()
        np.testing.assert_array_equal(axes.lines[0].get_ydata(), result.estimates[:2, 0, -1])
        mesh = plots.plot_map(result).collections[0]
        np.testing.assert_array_equal(mesh.get_array().ravel(), result.estimates[::2, 0, -1])
        assert len(plots.plot_summary(result).axes) == 4
    finally:
        plt.close("all")


def test_estimator_is_within_its_bound():
    pubs = [(build_quench_circuit(), ["IIIIZI", "IIIXXI"])]
    exact_values = StatevectorEstimator().run(pubs).result()[0].data.evs
    (coarse,), (ample,) = (Estimator(max_terms=count).run(pubs).result() for count in (200, 1e4))
    assert np.all(coarse.metadata["term_count"] < ample.metadata["term_count"])
    for pub_result in (coarse, ample):
        assert np.all(np.abs(pub_result.data.evs - exact_values) <= pub_result.data.stds)
    np.testing.assert_allclose(ample.data.evs, exact_values, atol=1e-6)


def test_budget_excludes_other_truncations():
    for fields in ({"cutoff": 1e-3}, {"tolerance": 1e-3}):
        with pytest.raises(paulimesh.InvalidInputError, match="or max_terms in their place"):
            build_budget_job(max_terms=100, **fields)
    with pytest.raises(paulimesh.InvalidInputError, match=r"conflicts with truncation\.max_terms"):
        Estimator(cutoff=1e-3, max_terms=100).run([(build_quench_circuit(), "IIIIZI")]).result()


def test_cluster_gives_the_points_of_a_local_run(cluster_path, result):
    cluster_result = paulimesh.submit(build_budget_job(max_terms=100), cluster_path).result()
    assert cluster_result.document["points"] == result.document["points"]
