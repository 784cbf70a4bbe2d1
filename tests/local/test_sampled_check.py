"""Jobs whose modelled error bars are too small, so that only the sampled values or the size of the small terms cover
their errors (bugs 1080 to 1084)."""

import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import pytest

from benchmarks.accuracy.exact_circuits import solve_circuit

Job = dict[str, Any]
RunJob = Callable[..., dict[str, Any]]


def assert_errors_are_within_bars(run_job: RunJob, job: Job, exact_values: Sequence[float]) -> dict[str, Any]:
    """Return the first point."""
    point: dict[str, Any] = run_job(job)["points"][0]
    errors = np.abs(np.subtract(point["estimates"][0], exact_values))
    assert np.all(errors <= np.add(point["errors"][0], 1e-11)), np.max(errors / point["errors"][0])
    return point


def compute_untruncated_values(run_job: RunJob, job: Job) -> list[float]:
    return list(run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0])


def build_ghz_gates(qubits: Sequence[int]) -> list[dict[str, Any]]:
    ladder = [{"gate": "cx", "qubits": list(pair)} for pair in itertools.pairwise(qubits)]
    return [{"gate": "h", "qubits": [qubits[0]]}, *ladder]


@pytest.mark.large
def test_tilted_spins(run_job: RunJob) -> None:
    model = {"type": "heisenberg", "lattice": "triangular", "size": [3, 3], "coupling": [1, -1, 0]}
    job = {
        "model": model | {"time_step": 0.468, "steps": 2},
        "initial_states": [{"bloch": [[math.sin(2.703), 0, math.cos(2.703)]] * 9}],
        "observable": [{"pauli": "Z5", "coefficient": 1}],
    }
    truncation = {"cutoff": [2.0**exponent for exponent in range(-13, -8)]}
    point = assert_errors_are_within_bars(
        run_job, job | {"truncation": truncation}, compute_untruncated_values(run_job, job)
    )
    assert point["errors"][0][-1] < 0.02


def test_small_terms_beside_a_fast_qubit(run_job: RunJob) -> None:
    qubit_count, repeat = 301, 80
    gates = [{"pauli": f"X{qubit}", "angle": 0.02 if qubit else 0.7} for qubit in range(qubit_count)]
    terms = [{"pauli": f"Z{qubit}", "coefficient": 1 / 300 if qubit else 1} for qubit in range(qubit_count)]
    job = {
        "qubits": qubit_count,
        "circuit": {"layers": [gates], "repeat": repeat},
        "initial_states": ["0" * qubit_count],
        "observable": terms,
        "truncation": {"cutoff": [1e-4, 3e-4, 9e-4]},
    }
    exact_values = [math.cos(0.7 * step) + math.cos(0.02 * step) for step in range(1, repeat + 1)]
    assert_errors_are_within_bars(run_job, job, exact_values)


@pytest.mark.large
def test_small_terms_that_no_sample_can_follow(run_job: RunJob) -> None:
    """A ferromagnet precesses as a product state. Its exchange gates make a sample of the small terms too noisy."""
    site_count, step_count, weight = 30, 40, 0.05
    pairs = list(itertools.combinations(range(site_count), 2))
    terms = [{"pauli": f"Z{site}", "coefficient": 1 / site_count} for site in range(site_count)]
    terms += [{"pauli": f"Z{first} Z{second}", "coefficient": weight / len(pairs)} for first, second in pairs]
    model = {"type": "heisenberg", "size": [1, site_count], "coupling": -1, "field": [0, 0.1, 0]}
    job = {
        "model": model | {"time_step": 0.4, "steps": step_count},
        "initial_states": ["+" * site_count],
        "observable": terms,
        "truncation": {"cutoff": [1.15e-5, 4.6e-5, 1.84e-4]},
    }
    magnetizations = np.sin(0.04 * np.arange(1, step_count + 1))
    point = assert_errors_are_within_bars(run_job, job, list(magnetizations + weight * magnetizations**2))
    assert point["errors"][0][-1] < 0.1


def test_source_that_is_rotated_away_within_its_step(run_job: RunJob) -> None:
    """A central spin couples to a GHZ bath along a tilted axis. An Ising chain supplies the terms that cutoffs add."""
    tilt, total_angle, repeat = 0.71, 0.7, 3
    chain, bath = range(1, 9), range(9, 209)
    fields = [{"pauli": f"X{qubit}", "angle": 0.433} for qubit in chain]
    bonds = [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 1.03} for qubit in chain[:-1]]
    job = {
        "qubits": bath.stop,
        "circuit": {"layers": [fields, bonds], "repeat": repeat},
        "initial_states": ["0" * bath.stop],
        "observable": [{"pauli": "Z0 Z3", "coefficient": 1}],
    }
    exact_values = [
        (math.cos(tilt) ** 2 + math.sin(tilt) ** 2 * math.cos(total_angle * step)) * value
        for step, value in enumerate(compute_untruncated_values(run_job, job), 1)
    ]
    bath_bonds = [{"pauli": f"Z0 Z{qubit}", "angle": total_angle / len(bath)} for qubit in bath]
    layers = [[{"pauli": "Y0", "angle": -tilt}, *fields], bath_bonds + bonds, [{"pauli": "Y0", "angle": tilt}]]
    job |= {
        "prepare": {"gates": build_ghz_gates(bath)},
        "circuit": {"layers": layers, "repeat": repeat},
        "truncation": {"cutoff": [0.0023, 0.023]},
    }
    assert_errors_are_within_bars(run_job, job, exact_values)


@pytest.mark.parametrize(
    ("qubit_count", "weight", "layer_count", "gamma", "settings"),
    [
        (16, 16, 2, 0.00259, {"truncation": {"cutoff": [1.08e-5, 4.32e-5, 1.728e-4]}}),
        (12, 11, 10, 0.00554, {"accuracy": {"tolerance": 0.01}}),
    ],
)
def test_damped_ghz_parity(
    run_job: RunJob, qubit_count: int, weight: int, layer_count: int, gamma: float, settings: Job
) -> None:
    layer = [{"noise": "amplitude_damping", "qubits": list(range(qubit_count)), "gamma": gamma}]
    job = {
        "qubits": qubit_count,
        "prepare": {"gates": build_ghz_gates(range(qubit_count))},
        "circuit": {"layers": [layer] * layer_count},
        "initial_states": ["0" * qubit_count],
        "observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in range(weight)), "coefficient": 1}],
    }
    exact_value = (1 + (1 - 2 * (1 - gamma) ** layer_count) ** weight) / 2
    point = assert_errors_are_within_bars(run_job, job | settings, [exact_value])
    assert point["errors"][0][0] <= 0.01


@pytest.mark.parametrize(
    ("spin_count", "chain_size", "repeat", "total_angle", "settings"),
    [
        (2, 0, 3, 0.837, {"accuracy": {"tolerance": 0.03}}),
        pytest.param(5, 6, 40, 2.61, {"truncation": {"cutoff": [0.00233, 0.0233]}}, marks=pytest.mark.large),
    ],
)
def test_order_that_builds_up_over_repetitions(
    run_job: RunJob, spin_count: int, chain_size: int, repeat: int, total_angle: float, settings: Job
) -> None:
    """Each spin of a GHZ state has weak bonds to six polarized spins, so its X parity is the total angle's cosine."""
    spins = range(chain_size, chain_size + spin_count)
    bath = range(spins.stop, spins.stop + 6 * spin_count)
    fields = [{"pauli": f"X{qubit}", "angle": 0.0405} for qubit in range(chain_size)]
    bonds = [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.219} for qubit in range(chain_size - 1)]
    chain_pauli = "Z2" if chain_size else ""
    job = {
        "qubits": bath.stop,
        "circuit": {"layers": [fields, bonds], "repeat": repeat},
        "initial_states": ["0" * bath.stop],
        "observable": [{"pauli": chain_pauli, "coefficient": 1}],
    }
    chain_values = compute_untruncated_values(run_job, job)
    exact_values = [value * math.cos(total_angle * step / repeat) for step, value in enumerate(chain_values, 1)]
    angle = total_angle / len(bath) / repeat
    bath_bonds = [{"pauli": f"Z{spin} Z{qubit}", "angle": angle} for spin, qubit in zip(itertools.cycle(spins), bath)]
    job |= {
        "prepare": {"gates": build_ghz_gates(spins)},
        "circuit": {"layers": [fields, bonds + bath_bonds], "repeat": repeat},
        "observable": [{"pauli": " ".join([chain_pauli, *(f"X{spin}" for spin in spins)]), "coefficient": 1}],
    }
    assert_errors_are_within_bars(run_job, job | settings, exact_values)


@pytest.mark.large
def test_two_axis_twisting_on_seven_spins(run_job: RunJob) -> None:
    pairs = [(first, second) for first in range(7) for second in range(first)]
    gates = [
        {"pauli": f"{axes[0]}{first} {axes[1]}{second}", "angle": 0.05355}
        for axes in ("XY", "YX")
        for first, second in pairs
    ]
    job = {
        "qubits": 7,
        "circuit": {"gates": gates + [{"pauli": f"X{qubit}", "angle": 0.0867} for qubit in range(7)], "repeat": 10},
        "initial_states": ["0" * 7],
        "observable": [{"pauli": "Z0 Z1 Z2", "coefficient": 1}],
    }
    truncation = {"cutoff": [0.00292, 0.01168, 0.04672]}
    assert_errors_are_within_bars(run_job, job | {"truncation": truncation}, compute_untruncated_values(run_job, job))


@pytest.mark.large
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 59: tangents cancel by chance")
def test_derivative_whose_tangents_cancel(run_job: RunJob) -> None:
    """The derivative by `a` is sin(0.06)^3 at each point, or 216 cutoffs. The check allows twice its resolution."""
    layers: list[list[Job]] = [[{"pauli": pauli, "angle": 0.06}] for pauli in ("Z1 Z2", "X1", "Z0 Z1")]
    layers += [[{"pauli": "X0", "parameter": "a"}], [{"pauli": "Z0", "parameter": "c"}]]
    layers += [[{"pauli": "X0", "parameter": "b", "scale": -1}]]
    job = {
        "qubits": 3,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["++0"],
        "parameters": [{"a": angle, "b": angle, "c": 0} for angle in 0.3 + 2e-4 * np.arange(2000)],
        "gradient": True,
        "truncation": {"cutoff": 1e-6},
    }
    derivatives = [point["gradients"][0]["a"] for point in run_job(job)["points"]]
    assert np.max(np.abs(np.subtract(derivatives, math.sin(0.06) ** 3))) <= 128e-6


@pytest.mark.large
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1085: the sample needs more memory than the run")
def test_small_job_fits_a_small_memory(run_job: RunJob) -> None:
    states = ["neel", {"fermi_sea": {"up": 2, "down": 2}}, {"singlets": [[0, 1]], "up": [2]}]
    model = {"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.1, "steps": 10, "occupations": states}
    job = {
        "model": model,
        "observable": {"quantity": "double_occupancy", "site": 1},
        "accuracy": {"tolerance": 0.02, "max_terms": 4900},
    }
    run_job(job, "--memory", "32M", threads=1)


@pytest.mark.large
def test_current_of_a_ring_with_distant_bonds(run_job: RunJob) -> None:
    near_angles, far_angle = (0.1, 0.1, 0.07071067811865477), 0.03526549419378879
    bonds = [(site, 1, near_angles) for site in (*range(0, 16, 2), *range(1, 16, 2))]
    far_sites = (start + offset for start in (0, 8, 4, 12) for offset in range(4))
    bonds += [(site, 4, (far_angle, far_angle, -far_angle)) for site in far_sites]
    gates = [
        {"pauli": f"{axis}{site} {axis}{(site + distance) % 16}", "angle": angle}
        for site, distance, angles in bonds
        for axis, angle in zip("XYZ", angles, strict=True)
    ]
    job = {
        "qubits": 16,
        "circuit": {"gates": gates, "repeat": 5},
        "initial_states": ["1001001001001001"],
        "observable": [{"pauli": "X8 Y9", "coefficient": 0.5}, {"pauli": "Y8 X9", "coefficient": -0.5}],
        "truncation": {"cutoff": [5e-4, 1e-3, 2e-3]},
    }
    state_vector_values = [0.195944758183, 0.371004132736, 0.506561360262, 0.588411764064, 0.608567128952]
    assert_errors_are_within_bars(run_job, job, state_vector_values)


@pytest.mark.large
def test_current_at_a_domain_wall_of_a_ring_with_distant_bonds(run_job: RunJob) -> None:
    """The correction cancels, and the plain values of the cutoffs agree too (bug 1086)."""
    bonds = [(site, 1, (0.1, 0.1, 0.091)) for site in (*range(0, 12, 2), *range(1, 12, 2))]
    bonds += [(site, 4, (0.047, 0.047, -0.047)) for site in range(12)]
    gates = [
        {"pauli": f"{axis}{site} {axis}{(site + distance) % 12}", "angle": angle}
        for site, distance, angles in bonds
        for axis, angle in zip("XYZ", angles, strict=True)
    ]
    job = {
        "qubits": 12,
        "circuit": {"gates": gates, "repeat": 7},
        "initial_states": ["000000111111"],
        "observable": [{"pauli": "X4 Y5", "coefficient": 0.5}, {"pauli": "Y4 X5", "coefficient": -0.5}],
        "truncation": {"cutoff": [5e-4, 1e-3, 2e-3]},
    }
    assert_errors_are_within_bars(run_job, job, solve_circuit(job)["values"])
