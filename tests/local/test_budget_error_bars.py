"""The error bars of term budgets against exact values, in the late steps of quenches."""

import json
import math

import numpy as np
import pytest

from benchmarks.accuracy.exact_circuits import solve_circuit
from benchmarks.accuracy.exact_hubbard import solve_hubbard
from benchmarks.accuracy.problems import build_hubbard
from benchmarks.accuracy.release_families import FAMILIES
from benchmarks.accuracy.solve_problems import EXACT_DIRECTORY

pytestmark = pytest.mark.large

EVEN_SITES = [0, 2, 4, 6, 8]
# Each is a job and its max_terms. The strings that these budgets lose are long, and their losses cancel (bug 1060).
CHAIN_QUENCHES = {
    "spin_correlation": (build_hubbard([1, 7], 5, 0.025, 60, {"quantity": "spin_correlation", "sites": [1, 2]}), 4e4),
    "double_occupancy": (
        build_hubbard([1, 10], 5, 0.025, 60, {"quantity": "double_occupancy", "site": 8}, down=EVEN_SITES),
        4e4,
    ),
    "density": (build_hubbard([1, 10], 10, 0.025, 60, {"quantity": "density", "site": 0}, down=EVEN_SITES), 1e4),
}


def read_exact_values(name):
    return json.loads((EXACT_DIRECTORY / f"{name}.json").read_text())["values"]


def run_budgets(run_job, job, max_terms):
    (point,) = run_job(job | {"accuracy": {"max_terms": max_terms}})["points"]
    assert point["truncation"] == {"max_terms": max_terms}
    return point


def compute_max_error_ratio(point, exact_values):
    return np.max(np.abs(np.subtract(point["estimates"][0], exact_values)) / point["errors"][0])


@pytest.mark.parametrize("name", CHAIN_QUENCHES)
def test_bars_cover_the_late_losses_of_a_chain(run_job, name):
    job, max_terms = CHAIN_QUENCHES[name]
    assert 0.1 < compute_max_error_ratio(run_budgets(run_job, job, max_terms), solve_hubbard(job)["values"]) <= 1


def test_bars_cover_a_revival_that_the_reference_lacks(run_job):
    point = run_budgets(run_job, FAMILIES["dimerized_ring_0"]().job, 4e4)
    assert 0.1 < compute_max_error_ratio(point, read_exact_values("dimerized_ring_0")) <= 1


@pytest.mark.parametrize("quantity", ["spin", "double_occupancy"])
def test_bars_cover_80_steps_of_the_neel_quench_on_3x6(run_job, quantity):
    point = run_budgets(run_job, build_hubbard([3, 6], 4, 0.025, 80, {"quantity": quantity, "site": [1, 3]}), 4e4)
    assert compute_max_error_ratio(point, read_exact_values(f"neel_u4_{quantity}_3x6")) <= 1
    assert max(point["errors"][0][:25]) < 0.01


@pytest.mark.parametrize(
    ("model", "sites", "exact_value"),
    [
        ({"interaction": 8, "steps": 24, "occupations": {"fermi_sea": {"up": 3, "down": 3}}}, [7, 5], -0.02081817),
        (
            {
                "lattice": "triangular",
                "interaction": 4,
                "neighbor_interaction": 1.5,
                "steps": 16,
                "occupations": {"singlets": [[0, 1], [2, 3], [4, 5], [6, 7]]},
            },
            [2, 6],
            -0.00820419,
        ),
    ],
    ids=["fermi_sea", "singlets"],
)
def test_bar_covers_a_spin_correlation_in_a_prepared_state(run_job, model, sites, exact_value):
    job = {
        "model": {"type": "hubbard", "size": [2, 4], "order": 2, "time_step": 0.025} | model,
        "observable": {"quantity": "spin_correlation", "sites": sites},
        "accuracy": {"max_terms": 1e4},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["estimates"][0][-1] - exact_value) <= point["errors"][0][-1]


def test_bars_cover_an_ising_quench_from_a_graph_state(run_job):
    """The state's correlations have seven qubits, so the reference of a budget lacks them (bug 1521)."""
    qubit_count, repeat, angle = 16, 20, math.pi / 60
    paulis = [f"Z{site} Z{(site + distance) % qubit_count}" for distance in (1, 3, 5) for site in range(qubit_count)]
    fields = [{"pauli": f"X{qubit}", "angle": angle / 2} for qubit in range(qubit_count)]
    preparation = [{"pauli": pauli, "angle": -math.pi / 2} for pauli in paulis]
    gates = [{"pauli": pauli, "angle": angle} for pauli in paulis] + fields
    job = {
        "qubits": qubit_count,
        "initial_states": ["+" * qubit_count],
        "observable": [{"pauli": "X0", "coefficient": 1}],
    }
    (exact_value,) = solve_circuit(job | {"circuit": {"layers": [preparation, gates * repeat], "repeat": 1}})["values"]
    job |= {"prepare": {"gates": preparation}, "circuit": {"gates": gates, "repeat": repeat}}
    (point,) = run_job(job | {"accuracy": {"tolerance": 0.01, "max_terms": 1e4}})["points"]
    assert abs(point["estimates"][0][-1] - exact_value) <= point["errors"][0][-1]


def test_bars_cover_the_first_losses_of_a_large_step(run_job):
    point = run_budgets(run_job, FAMILIES["extended_hubbard_4"]().job, 1e4)
    assert compute_max_error_ratio(point, read_exact_values("extended_hubbard_4")) <= 1
