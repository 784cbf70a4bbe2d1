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


@mark_open_bug(1300)
def test_gradient_changes_no_value_if_a_rotation_has_no_short_commutator_and_no_shifted_state(run_job):
    """A quarter turn of the first gate joins 18 qubits in one cluster, and its propagated generator has 2^18 terms."""
    gates = [{"pauli": " ".join(f"Z{qubit}" for qubit in range(2, 20)), "parameter": "a"}]
    gates += [{"pauli": f"X{qubit}", "angle": 0.3} for qubit in range(2, 20)] + [{"pauli": "Z0 Z1", "angle": 0.5}]
    # These Clifford gates leave the generator a single factor.
    gates += [{"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in range(2, 19)]
    job = {
        "qubits": 20,
        "prepare": {"gates": gates},
        "circuit": {"gates": [{"pauli": "X1", "angle": 0.1}]},
        "initial_states": ["+0" + "+" * 18],
        "observable": [{"pauli": "Y0", "coefficient": 1}],
        "parameters": [{"a": 0}],
        "truncation": {"cutoff": 0, "max_weight": 1},
    }
    expected = run_job(job)["points"][0]["values"][0][0]
    assert run_job(job | {"gradient": True})["points"][0]["values"][0][0] == pytest.approx(expected, abs=1e-12)
