import datetime

import numpy as np
import pytest
from sample_jobs import build_rotation_job

import paulimesh

MODEL = {"type": "hubbard", "size": [2, 2], "interaction": {"parameter": "u"}, "time_step": 0.25, "steps": 3}
JOB = {
    "model": MODEL,
    "observables": [{"quantity": "spin", "site": site} for site in (0, 2)],
    "parameters": [{"u": 1}, {"u": 2}, {"u": 4}],
    "gradient": True,
}


@pytest.fixture(scope="module")
def result():
    return paulimesh.run(JOB | {"truncation": {"cutoff": [1e-2, 1e-4]}}, threads=2)


def test_dataframe_has_errors_times_sites_and_gradients(result):
    rows = result.to_dataframe().query("row == 1 and cutoff == 1e-4 and `parameter:u` == 2")
    point = result.document["points"][10]
    assert rows["time"].tolist() == [0.25, 0.5, 0.75]
    assert [rows["estimate"].tolist(), rows["error"].tolist()] == point["estimates"] + point["errors"]
    assert rows["trusted"].sum() == point["trusted_repetitions"][0]
    np.testing.assert_array_equal(rows["gradient:u"], [np.nan, np.nan, point["gradients"][0]["u"]])
    assert rows["gradient_error:u"].iloc[-1] == point["gradient_errors"][0]["u"]


def test_dataset_is_indexed_by_the_axes_of_the_job(result):
    selection = result.to_xarray().sel(observable="spin(site=2)", cutoff=1e-4, parameter_point=1, initial_state=0)
    point = result.document["points"][10]
    assert selection["error"].sel(time=0.5) == point["errors"][0][1]
    assert selection["gradient"].sel(parameter="u") == point["gradients"][0]["u"]
    assert (selection["parameter:u"], selection["row"], selection["initial_value"]) == (2, 1, -0.5)


def test_dataset_of_a_tolerance_has_no_cutoff_axis():
    dataset = paulimesh.run(JOB | {"accuracy": {"tolerance": 1e-2, "trotter_error": True}}, threads=2).to_xarray()
    assert dataset["trotter_error"].dims == ("observable", "parameter_point", "initial_state", "time")
    assert dataset["trusted"].all()


def test_one_cutoff_has_no_errors():
    result = paulimesh.run(build_rotation_job())
    assert result.to_xarray()["value"].sel(repetition=2).item() == pytest.approx(np.cos(0.6))
    with pytest.raises(paulimesh.InvalidInputError, match="no error estimate"):
        _ = result.errors


def test_estimate_predicts_the_term_count():
    assert paulimesh.estimate(build_rotation_job(truncation={"cutoff": 1e-3}), threads=1)["peak_term_count"] == 2


def test_refine_continues_a_job_to_a_smaller_tolerance(cluster_path):
    handle = paulimesh.Cluster(cluster_path).submit_job(JOB | {"accuracy": {"tolerance": 0.1}})
    first = handle.result()
    handle.refine(tolerance=1e-4, max_terms=1e8)
    expected = paulimesh.run(JOB | {"accuracy": {"tolerance": 1e-4, "max_terms": 1e8}}, threads=2)
    assert handle.result().document["points"] == expected.document["points"] != first.document["points"]


def test_list_and_extend_jobs(cluster_path):
    cluster = paulimesh.Cluster(cluster_path)
    handle = cluster.submit_job(build_rotation_job(checkpoint={"keep_operator": True}), tags=["extended"])
    handle.result()
    handle.extend(6)
    assert handle.result().values.shape == (1, 1, 6)
    tomorrow = datetime.datetime.now() + datetime.timedelta(days=1)
    assert [job["id"] for job in cluster.list_jobs(tags=["extended"], until=tomorrow)] == [handle.id]
    assert cluster.list_jobs(since=tomorrow.date() + datetime.timedelta(days=1)) == []


def test_quantity_separates_the_maps_of_a_table():
    observables = [
        {"quantity": "spin", "site": "all"},
        {"quantity": "density", "site": "all", "spin": "up"},
        {"quantity": "charge_correlation", "sites": [0, "all"]},
    ]
    job = {"model": MODEL | {"interaction": 4, "steps": 1}, "observables": observables, "truncation": {"cutoff": 0}}
    result = paulimesh.run(job, threads=1)
    table = result.to_xarray().set_index(observable=["quantity", "row", "column"]).unstack("observable")
    names = ["spin", "density(spin=up)", "charge_correlation(sites=[0, all])"]
    assert result.to_dataframe()["quantity"].unique().tolist() == names
    assert table["value"].sel(quantity=names[1], row=1, column=0).item() == result.values[6, 0, 0]
