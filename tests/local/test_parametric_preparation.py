"""A `prepare` with parameters is as exact in a sweep or a gradient as in a job with one point (bug 248)."""

import random
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest

Job = dict[str, Any]
RunJob = Callable[..., dict[str, Any]]

PARAMETER_POINT = {"a": 0.5, "b": -0.8, "c": 0.0}


def build_ring_job(seed: int, qubit_count: int = 6) -> Job:
    """The circuit is symmetric and has no parameter `b`. The preparation has no symmetry."""
    rng = random.Random(seed)
    bonds = [(qubit, (qubit + 1) % qubit_count) for qubit in range(qubit_count)]
    preparation: list[Job] = [{"pauli": f"Y{qubit}", "angle": rng.uniform(0, 3)} for qubit in range(qubit_count)]
    preparation += [
        {"pauli": f"{rng.choice('XY')}{first} Z{second}", "parameter": "abc"[first % 3], "scale": rng.uniform(-2, 2)}
        for first, second in bonds
    ]
    layers = [
        [{"pauli": f"Z{first} Z{second}", "angle": 0.3} for first, second in bonds],
        [{"pauli": f"X{qubit}", "parameter": "a"} for qubit in range(qubit_count)],
    ]
    return {
        "qubits": qubit_count,
        "prepare": {"gates": [*preparation, {"gate": "cx", "qubits": [0, 3]}]},
        "circuit": {"layers": layers * 3},
        "initial_states": ["0" * qubit_count, "01+-r1".ljust(qubit_count, "l")],
        "observable": [{"pauli": f"Z{qubit}", "coefficient": 1 / qubit_count} for qubit in range(qubit_count)],
        "parameters": [PARAMETER_POINT],
    }


def get_final_values(point: dict[str, Any]) -> list[float]:
    return [values[-1] for values in point["values"]]


def compute_difference_quotients(run_job: RunJob, job: Job, name: str) -> Any:
    step = 1e-5
    points = [PARAMETER_POINT | {name: PARAMETER_POINT[name] + shift} for shift in (step, -step)]
    upper, lower = (get_final_values(run_job(job | {"parameters": [point]})["points"][0]) for point in points)
    return np.subtract(upper, lower) / (2 * step)


@pytest.mark.parametrize("fields", [{"parameters": [{"a": 0.5}, {"a": 0.6}]}, {"gradient": True}])
def test_second_point_or_gradient_changes_no_value_of_a_prepared_state(run_job: RunJob, fields: Job) -> None:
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


@pytest.mark.parametrize("truncation", [{"cutoff": 1e-2}, {"cutoff": 0, "max_weight": 2}], ids=str)
def test_points_of_a_sweep_equal_separate_jobs(run_job: RunJob, truncation: Job) -> None:
    job = build_ring_job(1) | {"truncation": truncation}
    points = [PARAMETER_POINT, {"a": 0.2, "b": np.pi / 2, "c": 0.4}]
    expected = [run_job(job | {"parameters": [point]})["points"][0] for point in points]
    assert run_job(job | {"parameters": points})["points"] == expected


@pytest.mark.parametrize("symmetry", [True, False])
@pytest.mark.parametrize("truncation", [{"cutoff": 0}, {"cutoff": 1e-9}, {"cutoff": 0, "max_weight": 2}], ids=str)
def test_gradient_is_the_derivative_of_separate_jobs(run_job: RunJob, truncation: Job, symmetry: bool) -> None:
    job = build_ring_job(2) | {"truncation": truncation, "symmetry": symmetry}
    (point,) = run_job(job | {"gradient": True})["points"]
    assert get_final_values(point) == pytest.approx(get_final_values(run_job(job)["points"][0]), abs=1e-7)
    for name in PARAMETER_POINT:
        derivatives = [gradient[name] for gradient in point["gradients"]]
        assert derivatives == pytest.approx(compute_difference_quotients(run_job, job, name), abs=1e-6)


def test_large_cluster_has_the_values_and_derivatives_of_separate_jobs(run_job: RunJob) -> None:
    job = build_ring_job(4, qubit_count=8) | {"truncation": {"cutoff": 0, "max_weight": 2}}
    (point,) = run_job(job | {"gradient": True})["points"]
    assert get_final_values(point) == pytest.approx(get_final_values(run_job(job)["points"][0]), abs=1e-12)
    derivatives = [gradient["b"] for gradient in point["gradients"]]
    assert derivatives == pytest.approx(compute_difference_quotients(run_job, job, "b"), abs=1e-6)


def test_exported_operator_of_a_point_equals_that_of_a_separate_job(run_job: RunJob) -> None:
    job = build_ring_job(1) | {"truncation": {"cutoff": 1e-2}}
    sweep = job | {"parameters": [PARAMETER_POINT | {"a": 0.2}, PARAMETER_POINT]}
    assert run_job(sweep, "--point", 1, subcommand="export") == run_job(job, subcommand="export")


def test_bars_cover_the_derivatives_of_the_preparation(run_job: RunJob) -> None:
    job = build_ring_job(3) | {"gradient": True}
    (expected,) = run_job(job | {"truncation": {"cutoff": 0}})["points"]
    point = run_job(job | {"truncation": {"cutoff": [1e-3, 2e-3, 4e-3]}})["points"][0]
    for state, gradient in enumerate(point["gradients"]):
        for name, derivative in gradient.items():
            assert abs(derivative - expected["gradients"][state][name]) <= point["gradient_errors"][state][name]


@pytest.mark.parametrize(("coupling", "angle"), [(0.02, 0), (0.1, 0), (0.1, 0.1)])
def test_bar_covers_the_derivative_of_a_hub_by_a_preparation_angle(
    run_job: RunJob, coupling: float, angle: float
) -> None:
    """The truncated strings have a value only in the shifted states (bug 1520)."""
    couplings = [coupling * (1 + 0.01 * qubit) for qubit in range(1, 16)]
    job = {
        "qubits": 16,
        "prepare": {"gates": [{"pauli": "Y0", "parameter": "a"}]},
        "circuit": {"gates": [{"pauli": f"Z0 Z{qubit}", "angle": value} for qubit, value in enumerate(couplings, 1)]},
        "initial_states": ["0" * 16],
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "parameters": [{"a": angle}],
        "gradient": True,
        "accuracy": {"tolerance": 0.02},
    }
    (point,) = run_job(job)["points"]
    expected = np.cos(angle) * np.cos(sum(couplings))
    assert abs(point["gradients"][0]["a"] - expected) <= point["gradient_errors"][0]["a"] <= 0.02


@pytest.mark.parametrize(("spin_count", "total_angle"), [(2, 1.5), (3, 0.5)])
def test_bar_covers_the_derivative_of_a_parity_by_a_preparation_angle(
    run_job: RunJob, spin_count: int, total_angle: float
) -> None:
    """No qubit is a hub. The shifted states are GHZ states, whose spins have bonds to six polarized spins each."""
    bath = range(spin_count, 7 * spin_count)
    ladder = [{"gate": "cx", "qubits": [spin, spin + 1]} for spin in range(spin_count - 1)]
    bonds = [{"pauli": f"Z{qubit % spin_count} Z{qubit}", "angle": total_angle / len(bath)} for qubit in bath]
    job = {
        "qubits": bath.stop,
        "prepare": {"gates": [{"pauli": "Y0", "parameter": "a"}, *ladder]},
        "circuit": {"gates": bonds},
        "initial_states": ["0" * bath.stop],
        "observable": [{"pauli": " ".join(f"X{spin}" for spin in range(spin_count)), "coefficient": 1}],
        "parameters": [{"a": 0}],
        "gradient": True,
        "accuracy": {"tolerance": 0.03},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["gradients"][0]["a"] - np.cos(total_angle)) <= point["gradient_errors"][0]["a"] <= 0.03


@pytest.mark.parametrize("rotated_qubit_count", [1, 12])
def test_gradient_changes_no_value_if_a_shifted_state_has_no_efficient_form(
    run_job: RunJob, rotated_qubit_count: int
) -> None:
    """A quarter turn of the first gate joins 12 qubits in one cluster (bug 1300)."""
    gates: list[Job] = [{"pauli": " ".join(f"Z{qubit}" for qubit in range(2, 14)), "parameter": "a"}]
    gates += [{"pauli": f"X{2 + index}", "angle": 0.3} for index in range(rotated_qubit_count)]
    job = {
        "qubits": 14,
        "prepare": {"gates": [*gates, {"pauli": "Z0 Z1", "angle": 0.5}]},
        "circuit": {"gates": [{"pauli": "X1", "angle": 0.1}]},
        "initial_states": ["+0+" + "0" * 11],
        "observable": [{"pauli": "Y0", "coefficient": 1}, {"pauli": "Y2", "coefficient": 1}],
        "parameters": [{"a": 0}],
        "truncation": {"cutoff": 0, "max_weight": 1},
        "gradient": True,
    }
    (point,) = run_job(job)["points"]
    assert point["values"][0][0] == pytest.approx(np.sin(0.5), abs=1e-12)
    assert point["gradients"][0]["a"] == pytest.approx(np.cos(0.3), abs=1e-12)


def test_gradient_of_a_deep_givens_network_is_exact_in_little_memory(run_job: RunJob) -> None:
    """All shifted states together exceed 64 MiB (bugs 1300 and 1340)."""
    qubit_count = 64
    gates = [
        {"pauli": f"{letters[0]}{qubit} {letters[1]}{qubit + 1}", "parameter": "abc"[qubit % 3], "scale": scale}
        for layer in range(8)
        for qubit in range(layer % 2, qubit_count - 1, 2)
        for letters, scale in (("XY", 1), ("YX", -1))
    ]
    job = {
        "qubits": qubit_count,
        "prepare": {"gates": gates},
        "circuit": {"gates": [{"pauli": "X30", "angle": 0.1}]},
        "initial_states": ["01" * (qubit_count // 2)],
        "observable": [{"pauli": "Z30", "coefficient": 1}],
        "parameters": [PARAMETER_POINT],
        "truncation": {"cutoff": 0, "max_weight": 1},
    }
    (point,) = run_job(job | {"gradient": True}, "--memory", "48M")["points"]
    assert get_final_values(point) == pytest.approx(get_final_values(run_job(job)["points"][0]), abs=1e-12)
    assert [point["gradients"][0]["a"]] == pytest.approx(compute_difference_quotients(run_job, job, "a"), abs=1e-6)


def test_derivative_by_a_long_generator_at_the_angle_0_is_exact(run_job: RunJob) -> None:
    """The propagated generator has 2^19 terms, but 20 factors of at most 2 terms (bug 1681)."""
    qubits = range(1, 20)
    gates: list[Job] = [{"pauli": "Z0 " + " ".join(f"Z{qubit}" for qubit in qubits), "parameter": "a"}]
    gates += [{"pauli": f"X{qubit}", "angle": 0.3} for qubit in qubits]
    job = {
        "qubits": 22,
        "prepare": {"gates": [*gates, {"pauli": "Z20 Z21", "angle": 0.5}]},
        "circuit": {"gates": [{"pauli": "X21", "angle": 0.1}]},
        "initial_states": ["+" + "0" * 19 + "+0"],
        "observable": [{"pauli": "Y20", "coefficient": 1}, {"pauli": "Y0", "coefficient": 0.5}],
        "parameters": [{"a": 0}],
        "truncation": {"cutoff": 0, "max_weight": 1},
        "gradient": True,
    }
    (point,) = run_job(job)["points"]
    assert point["values"][0][0] == pytest.approx(np.sin(0.5), abs=1e-12)
    assert point["gradients"][0]["a"] == pytest.approx(0.5, abs=1e-12)
