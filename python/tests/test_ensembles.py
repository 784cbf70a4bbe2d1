import copy

import numpy as np
import pytest

import paulimesh

MODEL = {"type": "hubbard", "size": [1, 2], "interaction": 3, "time_step": 0.3, "steps": 3}
JOB = {"model": MODEL | {"disorder": {"uniform": 4, "seeds": 4}}, "observable": {"quantity": "spin", "site": 0}}
EXACT = {"truncation": {"cutoff": 0}}


def replace_disorder(model_fields=None, **disorder):
    return JOB | {"model": MODEL | (model_fields or {}) | {"disorder": JOB["model"]["disorder"] | disorder}}


@pytest.mark.parametrize("output_steps", [None, [1, 3]])
def test_mean_of_each_parameter_point(output_steps):
    job = replace_disorder(output_steps and {"output_steps": output_steps}, uniform={"parameter": "w"}, first_seed=7)
    result = paulimesh.run(job | EXACT | {"parameters": [{"w": 1}, {"w": 4}]}, threads=1)
    ensemble = result.get_ensemble_mean().squeeze()
    groups = result.to_dataframe().groupby(["parameter:w", "time"])["value"]
    assert ensemble["seed"].values.tolist() == [7, 8, 9, 10]
    assert "parameter:seed" not in ensemble.coords
    assert ensemble["parameter:w"].values.tolist() == [1, 4]
    np.testing.assert_allclose(ensemble["mean"].values.ravel(), groups.mean(), rtol=0, atol=1e-14)
    np.testing.assert_allclose(ensemble["error"].values.ravel(), 2 * groups.sem(), rtol=0, atol=1e-14)


def test_incomplete_realization_gives_no_mean():
    document = copy.deepcopy(paulimesh.run(JOB | EXACT, threads=1).document)
    document["points"][1]["values"][0].pop()
    means = paulimesh.Result(document).get_ensemble_mean()["mean"].values.ravel()
    assert np.isnan(means).tolist() == [False, False, True]


def test_cluster_has_the_bits_of_a_local_run(cluster_path):
    job = JOB | {"accuracy": {"tolerance": 1e-3}}
    assert paulimesh.run(job, cluster_path).document["points"] == paulimesh.run(job, threads=1).document["points"]


def test_seeds_are_added_until_the_tolerance_is_met():
    ensemble = paulimesh.run_ensemble(JOB, tolerance=0.02, threads=1)
    seed_count = ensemble.sizes["seed"]
    assert seed_count > 16
    assert ensemble["seed"].values.tolist() == list(range(seed_count))
    assert 0.01 < ensemble["error"].max() <= 0.02
    expected = paulimesh.run(replace_disorder(seeds=seed_count) | EXACT, threads=1).get_ensemble_mean().squeeze()
    assert (abs(ensemble["mean"] - expected["mean"]) <= ensemble["truncation_error"] + 1e-12).all()


def test_max_seeds_ends_with_a_warning():
    with pytest.warns(paulimesh.AccuracyWarning, match="with 20 seeds; raise max_seeds"):
        paulimesh.run_ensemble(JOB, tolerance=1e-3, max_seeds=20, threads=1)


@pytest.mark.parametrize(
    ("job", "max_seeds", "message"),
    [
        (JOB | {"model": MODEL}, 100, "model.disorder: "),
        (JOB | EXACT, 100, "truncation: "),
        (JOB | {"accuracy": {"tolerance": 0.1}}, 100, "tolerance: "),
        (JOB, 3, "max_seeds: expected at least 16"),
    ],
)
def test_invalid_arguments(job, max_seeds, message):
    with pytest.raises(paulimesh.InvalidInputError, match=message):
        paulimesh.run_ensemble(job, tolerance=0.1, max_seeds=max_seeds)
