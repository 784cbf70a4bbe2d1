"""Error bars where the correction does not see the truncated terms, and the stop reasons that follow from them."""

import math

import numpy as np
import pytest

BATH_SIZE = 24
BATH = range(1, BATH_SIZE + 1)
GHZ_GATES = [{"gate": "h", "qubits": [1]}, *({"gate": "cx", "qubits": [site, site + 1]} for site in BATH[:-1])]


def build_star_job(axis, total_angle, earlier_gates=(), repeat=1):
    """Qubit 0 precesses in the field of a bath. The last qubit is spare, and starts in the state + like qubit 0."""
    bonds = [{"pauli": f"Z0 {axis}{site}", "angle": total_angle / BATH_SIZE / repeat} for site in BATH]
    return {
        "qubits": BATH_SIZE + 2,
        "circuit": {"gates": [*earlier_gates, *bonds], "repeat": repeat},
        "initial_states": ["+" + "0" * BATH_SIZE + "+"],
        "observable": [{"pauli": "X0", "coefficient": 1}],
    }


def compute_precession(total_angle, polarization):
    angle = total_angle / BATH_SIZE
    return (complex(math.cos(angle), polarization * math.sin(angle)) ** BATH_SIZE).real


def assert_last_error_is_covered(run_job, job, expected_value):
    (point,) = run_job(job | {"accuracy": {"tolerance": 0.02, "max_terms": 3000}})["points"]
    assert point["stop_reason"] == "tolerance"
    assert abs(point["values"][0][-1] - expected_value) <= point["errors"][0][-1] <= 0.02


def test_ghz_state_that_the_circuit_prepares_and_tilts(run_job):
    tilts = [{"pauli": f"Y{site}", "angle": 0.7} for site in BATH]
    job = build_star_job("X", 0.4, GHZ_GATES + tilts)
    assert_last_error_is_covered(run_job, job, compute_precession(0.4, math.sin(0.7)))


def test_cat_state_that_rotations_create(run_job):
    rotations = [{"pauli": f"X{site} Z{BATH_SIZE + 1}", "angle": 0.7} for site in BATH]
    job = build_star_job("Y", 0.4, rotations)
    assert_last_error_is_covered(run_job, job, compute_precession(0.4, math.sin(0.7)))


def assert_errors_are_covered(run_job, job, cutoff, expected_values):
    point = run_job(job | {"truncation": {"cutoff": [cutoff, 4 * cutoff, 16 * cutoff]}})["points"][0]
    assert point["cutoff"] == cutoff
    true_errors = np.abs(np.subtract(point["estimates"][0], expected_values))
    assert np.all(true_errors <= point["errors"][0])
    assert point["errors"][0][-1] < point["steps"][-1]["truncated_l1"] / 2


@pytest.mark.parametrize(("angle", "repeat", "cutoff"), [(0.125, 1, 5e-4), (0.04, 2, 1e-3)])
def test_branches_that_arise_late_in_their_round(run_job, angle, repeat, cutoff):
    """Two qubits have 12 neighbors each, in a regular graph."""
    size, measured_qubits, tilt = 28, (0, 14), 0.1
    bonds = [f"Z{qubit} Z{(qubit + distance) % size}" for distance in range(1, 7) for qubit in range(size)]
    tilts = [{"pauli": f"Y{qubit}", "angle": tilt} for qubit in range(size) if qubit not in measured_qubits]
    job = {
        "qubits": size,
        "prepare": {"gates": tilts},
        "circuit": {"gates": [{"pauli": bond, "angle": angle} for bond in bonds], "repeat": repeat},
        "initial_states": ["".join("+" if qubit in measured_qubits else "0" for qubit in range(size))],
        "observable": [{"pauli": "X0 X14", "coefficient": 1}],
    }
    angles = angle * np.arange(1, repeat + 1)
    factors = np.cos(angles) + 1j * math.cos(tilt) * np.sin(angles)
    assert_errors_are_covered(run_job, job, cutoff, (factors**12).real ** 2)


def test_parity_of_a_cat_state_from_controlled_rotations(run_job):
    size, tilt, turn, total_angle = 16, 0.6, 1.55, 3.32
    rotations = [("Y0", tilt)]
    for qubit in range(size - 1):
        rotations += [(f"Y{qubit + 1}", turn), (f"Z{qubit} Y{qubit + 1}", -turn)]
    rotations += [(f"Z{qubit}", total_angle / size) for qubit in range(size)]
    job = {
        "qubits": size,
        "circuit": {"gates": [{"pauli": pauli, "angle": angle} for pauli, angle in rotations]},
        "initial_states": ["0" * size],
        "observable": [{"pauli": " ".join(f"X{qubit}" for qubit in range(size)), "coefficient": 1}],
    }
    expected_value = math.sin(tilt) * math.sin(turn) ** (size - 1) * math.cos(total_angle)
    assert_errors_are_covered(run_job, job, 7.7e-5, [expected_value])


def test_bath_whose_field_ends_the_correction_early(run_job):
    job = build_star_job("Z", 0.3, [{"pauli": f"Z{site}", "angle": 0.7} for site in BATH], repeat=60)
    assert_last_error_is_covered(run_job, job, math.cos(0.3))


def test_weight_limit_in_a_tolerance_job(run_job):
    job = build_star_job("Z", 0.4) | {"prepare": {"gates": GHZ_GATES}, "truncation": {"max_weight": 2}}
    (point,) = run_job(job | {"accuracy": {"tolerance": 0.03}})["points"]
    assert point["stop_reason"] == "no_improvement"
    assert abs(point["values"][0][0] - math.cos(0.4)) <= point["errors"][0][0]


def test_derivative_by_many_weak_bonds(run_job):
    job = {
        "qubits": 201,
        "circuit": {
            "gates": [{"pauli": f"Z0 Z{site}", "parameter": "angle", "scale": 0.005} for site in range(1, 201)]
        },
        "initial_states": ["+" + "0" * 200],
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "parameters": [{"angle": 0.003}],
        "gradient": True,
    }
    (point,) = run_job(job | {"accuracy": {"tolerance": 0.01}})["points"]
    assert abs(point["gradients"][0]["angle"] + math.sin(0.003)) <= point["gradient_errors"][0]["angle"] <= 0.01


def test_correction_is_exact_for_free_fermions_in_a_paired_state(run_job):
    def format_string(first, last, site):
        return " ".join([f"{first}{site}", *(f"Z{qubit}" for qubit in range(site + 1, site + 6)), f"{last}{site + 6}"])

    gates = [{"pauli": format_string(*axes, site), "angle": 0.4} for site in (0, 1, 3) for axes in ("XY", "YX")]
    model = {"type": "hubbard", "size": [2, 3], "interaction": 0, "time_step": 0.1, "steps": 6}
    job = {
        "model": model | {"occupations": {"up": [], "down": []}},
        "prepare": {"gates": gates},
        "observable": [{"pauli": format_string("X", "X", 1), "coefficient": 1}],
        "truncation": {"cutoff": [0, 0.02]},
    }
    exact, point = run_job(job)["points"]
    expected_corrections = np.subtract(exact["values"][0], point["values"][0])
    assert np.abs(expected_corrections).max() > 0.01
    assert np.allclose(point["corrections"][0], expected_corrections, atol=1e-3)


@pytest.mark.parametrize(("max_terms", "stop_reason"), [(1e6, "tolerance"), (5000, "max_terms")])
def test_tolerance_applies_to_the_derivatives_of_a_large_operator(run_job, max_terms, stop_reason):
    hopping = {"parameter": "t", "scale": 10}
    job = {
        "model": {
            "type": "hubbard",
            "size": [1, 5],
            "interaction": 4,
            "time_step": 0.1,
            "steps": 5,
            "hopping": hopping,
        },
        "observable": {"quantity": "double_occupancy", "site": 2},
        "parameters": [{"t": 0.1}],
        "gradient": True,
    }
    result = run_job(job | {"accuracy": {"tolerance": 0.05, "max_terms": max_terms}})
    (point,) = result["points"]
    assert (point["stop_reason"], point["trusted_repetitions"]) == (stop_reason, [5])
    assert (point["gradient_errors"][0]["t"] <= 0.05) == (stop_reason == "tolerance")
    assert ("not for the derivatives" in result.get("warning", "")) == (stop_reason == "max_terms")


def test_dropped_steps_return_when_the_operator_saturates(run_job):
    # The idle spins make the number of all strings exceed max_terms, while the operator stays below 4^6 terms.
    bonds = [[site, site + 1] for site in range(5)]
    job = {
        "model": {"type": "ising", "sites": 12, "bonds": bonds, "field": [1, 0, 0.5], "time_step": 0.2, "steps": 30},
        "initial_states": ["0" * 12],
        "observable": {"quantity": "spin", "site": 2},
    }
    expected_values = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
    (point,) = run_job(job | {"accuracy": {"tolerance": 1e-4, "max_terms": 20000}})["points"]
    assert (point["stop_reason"], point["trusted_repetitions"]) == ("tolerance", [30])
    assert np.abs(np.subtract(point["values"][0], expected_values)).max() <= 1e-4


def test_conserved_terms_do_not_enter_the_correction_of_a_large_operator(run_job):
    # Off half filling, the mean's conserved terms have the value -1/12. The last steps are large enough to be sampled.
    occupations = {"up": [0, 2, 4, 7, 9], "down": [0, 2, 4, 7, 11]}
    model = {"type": "hubbard", "size": [2, 6], "interaction": -3, "time_step": 0.05, "steps": 15}
    job = {"model": model | {"occupations": occupations}, "observable": {"quantity": "double_occupancy"}}
    result = run_job(job | {"truncation": {"cutoff": [2**-16, 2**-12]}})
    assert result["statistics"]["peak_stored_term_count"] > 2**14
    assert np.abs(result["points"][0]["corrections"][0]).max() < 0.005


def build_parity_job(qubit_count, first_gate, phase):
    qubits = range(qubit_count)
    ladder = [{"gate": "cx", "qubits": [qubit, qubit + 1]} for qubit in qubits[:-1]]
    return {
        "qubits": qubit_count,
        "circuit": {"gates": [first_gate, *ladder, *({"pauli": f"Z{qubit}"} | phase for qubit in qubits)]},
        "initial_states": ["0" * qubit_count],
        "observable": [{"pauli": " ".join(f"X{qubit}" for qubit in qubits), "coefficient": 1}],
    }


def test_parity_of_a_small_cat_state(run_job):
    job = build_parity_job(14, {"pauli": "Y0", "angle": 0.7}, {"angle": 0.5 / 14})
    assert_last_error_is_covered(run_job, job, math.sin(0.7) * math.cos(0.5))


def test_bonds_on_four_qubits(run_job):
    qubit_count = 103
    bath = range(3, qubit_count)
    gates = [{"gate": "h", "qubits": [3]}, *({"gate": "cx", "qubits": [site, site + 1]} for site in bath[:-1])]
    gates += [{"pauli": f"Y{site}", "angle": 0.7} for site in bath]
    gates += [{"pauli": f"Z0 Z1 Z2 X{site}", "angle": 0.001} for site in bath]
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": gates},
        "initial_states": ["+" + "0" * (qubit_count - 1)],
        "observable": [{"pauli": "X0", "coefficient": 1}],
    }
    expected_value = (complex(math.cos(0.001), math.sin(0.7) * math.sin(0.001)) ** len(bath)).real
    assert_last_error_is_covered(run_job, job, expected_value)


def test_derivative_of_a_parity_whose_small_terms_lose_the_branches(run_job):
    job = build_parity_job(18, {"gate": "h", "qubits": [0]}, {"parameter": "phase"})
    job |= {"parameters": [{"phase": 0.5 / 18}], "gradient": True, "accuracy": {"tolerance": 0.03, "max_terms": 5000}}
    (point,) = run_job(job)["points"]
    assert abs(point["gradients"][0]["phase"] + 18 * math.sin(0.5)) <= point["gradient_errors"][0]["phase"]


@pytest.mark.parametrize("angle", [0, 1e-5, 0.05])
@pytest.mark.parametrize("limits", [{}, {"max_weight": BATH_SIZE}])
def test_linear_response_of_a_central_spin(run_job, angle, limits):
    job = build_star_job("Z", 1.5)
    job["circuit"]["gates"].append({"pauli": "Y0", "parameter": "t"})
    job |= {"observable": [{"pauli": "Z0", "coefficient": 1}], "parameters": [{"t": angle}], "gradient": True}
    point = run_job(job | {"truncation": limits | {"cutoff": [8e-6, 1.6e-5, 3.2e-5]}})["points"][0]
    assert abs(point["gradients"][0]["t"] + math.cos(1.5) * math.cos(angle)) <= point["gradient_errors"][0]["t"]


def test_linear_response_whose_smallest_terms_lose_the_branches(run_job):
    size, total_angle = 26, 1.4615
    bonds = [f"Z{qubit} Z{(qubit + distance) % size}" for distance in range(1, 7) for qubit in range(size)]
    gates = [*({"pauli": bond, "angle": total_angle / 12} for bond in bonds), {"pauli": "Y0", "parameter": "t"}]
    job = {
        "qubits": size,
        "circuit": {"gates": gates},
        "initial_states": ["+" + "0" * (size - 1)],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "parameters": [{"t": 0}],
        "gradient": True,
        "truncation": {"cutoff": [2**-26, 2**-24, 2**-22]},
    }
    point = run_job(job)["points"][0]
    assert abs(point["gradients"][0]["t"] + math.cos(total_angle)) <= point["gradient_errors"][0]["t"] <= 0.01


@pytest.mark.parametrize("total_angle", [0.1, 0.3])
@pytest.mark.parametrize("tolerance", [1e-2, 1e-3])
def test_linear_response_to_an_initial_rotation_without_a_hub(run_job, total_angle, tolerance):
    size = 19
    bonds = [f"Z{first} Z{second}" for first in range(size) for second in range(first + 1, size)]
    layer = [{"pauli": bond, "angle": total_angle / (size - 1)} for bond in bonds]
    job = {
        "qubits": size,
        "circuit": {"layers": [[{"pauli": "Y0", "parameter": "t"}], layer]},
        "initial_states": ["0" * size],
        "observable": [{"pauli": "Y0", "coefficient": 1}],
        "parameters": [{"t": 0}],
        "gradient": True,
        "accuracy": {"tolerance": tolerance, "max_terms": 20000},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["gradients"][0]["t"] - math.sin(total_angle)) <= point["gradient_errors"][0]["t"] <= tolerance


@pytest.mark.parametrize(("max_weight", "stop_reason"), [(2, "no_improvement"), (3, "tolerance")])
def test_derivative_that_a_weight_limit_removes_at_the_angle_zero(run_job, max_weight, stop_reason):
    """Only earlier repetitions give the removed string a value."""
    tilt = 0.7
    tilts = [{"pauli": f"Y{qubit}", "angle": tilt} for qubit in range(3)]
    job = {
        "qubits": 3,
        "circuit": {"layers": [[{"pauli": "Y0 X1 X2", "parameter": "t"}], tilts], "repeat": 2},
        "initial_states": ["000"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "parameters": [{"t": 0}],
        "gradient": True,
        "truncation": {"max_weight": max_weight},
        "accuracy": {"tolerance": 1e-3},
    }
    (point,) = run_job(job)["points"]
    assert (
        abs(point["gradients"][0]["t"] + math.sin(2 * tilt) * math.sin(tilt) ** 2) <= point["gradient_errors"][0]["t"]
    )
    assert point["stop_reason"] == stop_reason


def test_position_error_of_a_string_with_many_bonds(run_job):
    size, x_angle, y_angle = 150, -0.466, 0.687
    bonds = [{"pauli": f"X0 Z{site + 1}", "parameter": "angle", "scale": 1 / size} for site in range(size)]
    job = {
        "qubits": size + 1,
        "circuit": {"gates": [*bonds, {"pauli": "X0", "angle": x_angle}, {"pauli": "Y0", "angle": y_angle}]},
        "initial_states": ["r" + "0" * size],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "parameters": [{"angle": -0.45 - index / 128} for index in range(32)],
        "truncation": {"cutoff": [factor / 384 for factor in (1, 4, 16)]},
        "symmetry": False,
    }
    for point in run_job(job)["points"]:
        expected_value = math.sin(point["parameters"]["angle"] + x_angle) * math.cos(y_angle)
        assert abs(point["estimates"][0][0] - expected_value) <= point["errors"][0][0]
