"""Expected failures of the known issues that need only `paulimesh run`."""

import pytest


def mark_open_bug(number):
    return pytest.mark.xfail(reason=f"bug {number}", raises=AssertionError, strict=True)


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
