"""Correlators through the Python interface."""

import numpy as np

import paulimesh

MODEL = {"type": "hubbard", "size": [2, 2], "interaction": 0, "time_step": 0.1, "steps": 4}


def test_green_function_of_free_fermions_is_the_single_particle_propagator():
    observable = {"correlator": "green", "source": 0, "probes": "all", "kind": "anticommutator"}
    result = paulimesh.run(paulimesh.build_model_job(MODEL, observable=observable, cutoff=0))
    angles = 0.1 * np.arange(1, 5)
    amplitudes = [np.cos(angles), 1j * np.sin(angles)]
    expected = [row * column for row in amplitudes for column in amplitudes]
    np.testing.assert_allclose(result.complex_values[:, 0], expected, atol=1e-12)
    assert [point.initial_values.tolist() for point in result.points] == [[1], [0], [0], [0]]
    assert [point.correlator["probe"] for point in result.points] == [[0], [1], [2], [3]]
    frame = result.to_dataframe()
    np.testing.assert_allclose(frame[frame["site"] == 1]["imaginary_value"], np.imag(expected[1]), atol=1e-12)


def test_connected_correlations_have_a_sum_rule_and_no_imaginary_part():
    observables = {"zz": {"quantity": "spin_correlation", "sites": [0, "all"], "connected": True}}
    result = paulimesh.run(paulimesh.build_model_job(MODEL, observables=observables, cutoff=0))
    assert [point.observable for point in result.points] == [f"zz(site={site})" for site in range(4)]
    assert result.values[0, 0, -1] > 0.01
    assert not result.imaginary_values.any()
    sum_rule = result.points[0].sum_rule
    np.testing.assert_allclose(sum_rule.values, sum_rule.expected_values, atol=1e-12)
