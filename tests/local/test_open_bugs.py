"""Expected failures of the known issues that need only `paulimesh run`."""

import pytest


def mark_open_bug(number):
    return pytest.mark.xfail(reason=f"bug {number}", raises=AssertionError, strict=True)


@mark_open_bug(248)
@pytest.mark.parametrize("fields", [{"parameters": [{"a": 0.5}, {"a": 0.6}]}, {"gradient": True}])
def test_second_point_or_gradient_changes_no_value_of_a_prepared_state(run_job, fields):
    job = {
        "qubits": 2,
        "prepare": {"gates": [{"pauli": "Z0 Z1", "parameter": "a"}]},
        "circuit": {"gates": [{"pauli": "X1", "angle": 0.1}]},
        "initial_states": ["+0"],
        "observable": [{"pauli": "Y0", "coefficient": 1}],
        "parameters": [{"a": 0.5}],
        "truncation": {"cutoff": 0, "max_weight": 1},
    }
    expected = run_job(job)["points"][0]["values"][0][0]
    assert run_job(job | fields)["points"][0]["values"][0][0] == pytest.approx(expected, abs=1e-12)


@mark_open_bug(1122)
def test_propagated_product_shows_no_long_range_order(run_job):
    model = {"type": "hubbard", "size": [1, 24], "interaction": 4, "time_step": 0.05, "steps": 10, "order": 2}
    observables = [{"quantity": "spin", "site": site} for site in (5, 17)]
    observables.append({"quantity": "spin_correlation", "sites": [5, 17]})
    job = {"model": model, "observables": observables, "truncation": {"cutoff": 1e-4}}
    result = run_job(job | {"checkpoint": {"keep_operator": True}})
    first_mean, second_mean, moment = (point["values"][0][-1] for point in result["points"])
    assert abs(moment - first_mean * second_mean) < 1e-3


@mark_open_bug(1123)
def test_refusal_of_a_tolerance_job_names_a_layer_of_the_circuit(run_job):
    layer_count = 8
    job = {
        "model": {"type": "ising", "size": [3, 4], "field": 1, "time_step": 0.2, "steps": 4},
        "initial_states": ["0" * 12],
        "observable": {"quantity": "spin", "site": 5},
        "resources": {"partitions": 1, "partition_capacity": 3000},
        "accuracy": {"tolerance": 1e-5},
    }
    assert run_job(job, exit_code=3)["error"]["layer"] < layer_count


@mark_open_bug(1126)
def test_bar_covers_a_correlation_whose_signal_is_below_all_cutoffs(run_job):
    expected = 0.005136616  # From a state vector.
    model = {"type": "hubbard", "size": [2, 4], "interaction": 8, "time_step": 0.05, "steps": 16, "order": 2}
    job = {
        "model": model | {"occupations": {"triplets": [[0, 1], [2, 3], [4, 5], [6, 7]]}},
        "observable": {"quantity": "spin_correlation", "sites": [0, 7]},
        "accuracy": {"tolerance": 0.005, "max_terms": 3e5},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["values"][0][-1] - expected) <= point["errors"][0][-1]
