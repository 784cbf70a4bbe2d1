"""The times, steps, jobs and models by which data frames and datasets label values."""

import json

import numpy as np
import pandas as pd
import pytest
from sample_jobs import build_rotation_job

import paulimesh

MODEL = {"type": "ising", "size": [1, 2], "coupling": 0, "field": {"parameter": "h"}, "time_step": 0.1, "steps": 7}


def build_precession_job(**model_fields):
    observables = {"spin": {"quantity": "spin", "site": "all"}}
    return paulimesh.build_model_job(
        MODEL | model_fields, observables=observables, cutoff=[0, 1e-9], parameters=[{"h": 1}, {"h": 2}]
    )


@pytest.mark.parametrize("fields", [{}, {"output_steps": [0, 3, 7]}, {"output_steps": [3]}, {"output_steps": "all"}])
def test_decimal_time_selects_its_step(fields):
    result = paulimesh.run(build_precession_job(**fields), threads=1)
    expected = np.tile(np.cos([0.6, 1.2]) / 2, 4)
    selection = result.to_xarray().sel(time=0.3)
    np.testing.assert_allclose(selection["value"].values.ravel(), expected)
    assert (selection["repetition"], selection["parameter:h"].values.tolist()) == (3, [1, 2])
    np.testing.assert_allclose(result.to_dataframe().query("time == 0.3 and repetition == 3")["value"], expected)


def test_time_that_is_no_decimal_is_unchanged():
    dataset = paulimesh.run(build_precession_job(time_step=1 / 3), threads=1).to_xarray()
    assert dataset["repetition"].sel(time=[1 / 3, 2 / 3, 1]).values.tolist() == [1, 2, 3]


def test_output_steps_of_a_circuit_form_the_repetition_axis():
    job = build_rotation_job()
    job["circuit"]["output_steps"] = [0, 2]
    values = paulimesh.run(job, threads=1).to_xarray()["value"]
    np.testing.assert_allclose(values.sel(repetition=[2, 0]).values.ravel(), [np.cos(0.6), 1])


def test_all_output_steps_of_a_built_circuit():
    gates = [{"pauli": "X0", "angle": 0.3}]
    job = paulimesh.build_job(gates, "Z0", cutoff=0, qubits=1, repeat=3, output_steps="all")
    values = paulimesh.run(job, threads=1).to_xarray()["value"]
    np.testing.assert_allclose(values.sel(repetition=[1, 2, 3]).values.ravel(), np.cos([0.3, 0.6, 0.9]))


def test_energy_of_a_field_ramp_has_a_time_axis(cluster):
    fields = np.linspace(1, 2, MODEL["steps"])
    model = MODEL | {"coupling": 0, "field": [0, 0, {"values": fields}], "output_steps": "all"}
    job = paulimesh.build_model_job(model, {"quantity": "energy"}, cutoff=0, initial_states=["00"])
    values = paulimesh.run(job, cluster, threads=1).to_xarray()["value"]
    np.testing.assert_allclose(values.values.ravel(), -2 * fields)
    np.testing.assert_allclose(values["time"], MODEL["time_step"] * np.arange(1, len(fields) + 1))


def test_rows_name_their_job_and_model(tmp_path, cluster):
    frames = []
    for file_name, fields, time_step in [('short "a".json', {}, 0.1), ("b.json", {"name": "long"}, 0.2)]:
        (tmp_path / file_name).write_text(json.dumps(build_precession_job(time_step=time_step) | fields))
        frames.append(paulimesh.run(tmp_path / file_name, cluster, threads=1).to_dataframe())
    table = pd.concat(frames)
    assert table[["job", "model", "model:size", "model:time_step"]].drop_duplicates().to_numpy().tolist() == [
        ['short "a"', "ising", "[1, 2]", 0.1],
        ["long", "ising", "[1, 2]", 0.2],
    ]
    assert ("job_id" in table) == (cluster is not None)
