"""An error bar covers the error however a job is written: each seeded problem runs in several equivalent forms."""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from random import Random
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

Job = dict[str, Any]
RunJob = Callable[..., dict[str, Any]]
Layer = list[tuple[str, float]]  # Pauli strings with their angles or coefficients.

QUBIT_COUNT = 12
SEEDS = [0, 1, *(pytest.param(seed, marks=pytest.mark.large) for seed in range(2, 12))]


@dataclass(frozen=True)
class Problem:
    preparation: Layer
    layers: list[Layer]
    repeat: int
    observable: Layer
    cutoff: float


def draw_problem(seed: int) -> Problem:
    """Qubit 0 turns fast and has the largest term. The others form a slow, tilted ring with many small terms."""
    rng = Random(seed)
    ring = range(1, QUBIT_COUNT)
    tilt = rng.choice([0, math.pi / 2, rng.uniform(0, math.pi)])
    slow_angle, bond_angle = rng.uniform(0.01, 0.04), rng.uniform(0, 0.01)
    fields = [("X0", rng.uniform(0.4, 0.75)), *((f"X{qubit}", slow_angle) for qubit in ring)]
    bonds = [(f"Z{qubit} Z{qubit % len(ring) + 1}", bond_angle) for qubit in ring]
    pairs = [f"Z{first} Z{second}" for first, second in itertools.combinations(ring, 2)]
    small_coefficient = 10 ** rng.uniform(-3, -2)
    return Problem(
        preparation=[(f"{rng.choice('XY') if qubit == 0 else 'X'}{qubit}", tilt) for qubit in range(QUBIT_COUNT)],
        layers=[fields, bonds],
        repeat=rng.choice([24, 36, 48]),
        observable=[("Z0", 1), *((pair, small_coefficient) for pair in pairs)],
        cutoff=small_coefficient * 10 ** rng.uniform(-1.5, 0.3),
    )


def apply_pauli(pauli: str, state: NDArray[np.complex128]) -> NDArray[np.complex128]:
    indices = np.arange(len(state))
    for factor in pauli.split():
        qubit = int(factor[1:])
        if factor[0] != "Z":
            state = state[indices ^ 1 << qubit]
        if factor[0] != "X":
            state = state * (1 - 2 * (indices >> qubit & 1)) * (-1j if factor[0] == "Y" else 1)
    return state


def apply_layer(layer: Layer, state: NDArray[np.complex128]) -> NDArray[np.complex128]:
    for pauli, angle in layer:
        state = math.cos(angle / 2) * state - 1j * math.sin(angle / 2) * apply_pauli(pauli, state)
    return state


def compute_exact_values(problem: Problem) -> list[float]:
    """The last qubit of the register is idle."""
    state = apply_layer(problem.preparation, np.eye(1, 2 << QUBIT_COUNT, dtype=np.complex128)[0])
    values = []
    for _ in range(problem.repeat):
        state = apply_layer(list(itertools.chain(*problem.layers)), state)
        terms = (coefficient * np.vdot(state, apply_pauli(pauli, state)) for pauli, coefficient in problem.observable)
        values.append(float(sum(terms).real))
    return values


def assert_bars_cover_errors(run_job: RunJob, problem: Problem) -> None:
    def list_gates(layer: Layer) -> list[Job]:
        return [{"pauli": pauli, "angle": angle} for pauli, angle in layer]

    job = {
        "qubits": QUBIT_COUNT + 1,
        "circuit": {"layers": [list_gates(layer) for layer in problem.layers], "repeat": problem.repeat},
        "initial_states": ["0" * (QUBIT_COUNT + 1)],
        "observable": [{"pauli": pauli, "coefficient": coefficient} for pauli, coefficient in problem.observable],
        "truncation": {"cutoff": [problem.cutoff * factor for factor in (1, 3, 9)]},
    }
    if problem.preparation:
        job["prepare"] = {"gates": list_gates(problem.preparation)}
    point = run_job(job)["points"][0]
    errors = np.abs(np.subtract(point["estimates"][0], compute_exact_values(problem)))
    assert np.all(errors <= np.add(point["errors"][0], 1e-10)), np.max(errors / point["errors"][0])


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("coefficient", [0, 1000])
def test_large_conserved_term(run_job: RunJob, seed: int, coefficient: float) -> None:
    problem = draw_problem(seed)
    conserved_terms = [(f"Z{QUBIT_COUNT}", coefficient)] if coefficient else []
    assert_bars_cover_errors(run_job, replace(problem, observable=problem.observable + conserved_terms))


@pytest.mark.parametrize("seed", SEEDS)
def test_preparation_within_the_circuit(run_job: RunJob, seed: int) -> None:
    problem = draw_problem(seed)
    layers = [problem.preparation, *problem.layers * problem.repeat]
    assert_bars_cover_errors(run_job, replace(problem, preparation=[], layers=layers, repeat=1))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("repeat", [1, 3])
def test_unrolled_repetitions(run_job: RunJob, seed: int, repeat: int) -> None:
    problem = draw_problem(seed)
    layers = problem.layers * (problem.repeat // repeat)
    assert_bars_cover_errors(run_job, replace(problem, layers=layers, repeat=repeat))


@pytest.mark.parametrize("seed", SEEDS)
def test_repetition_that_is_cut_after_its_first_layer(run_job: RunJob, seed: int) -> None:
    problem = draw_problem(seed)
    fields, bonds = problem.layers
    assert_bars_cover_errors(
        run_job, replace(problem, preparation=problem.preparation + fields, layers=[bonds, fields])
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_observable_that_is_split_into_its_terms(run_job: RunJob, seed: int) -> None:
    """A cutoff may not remove a whole observable, so each part's is limited by its coefficients."""
    problem = draw_problem(seed)
    for part in (problem.observable[:1], problem.observable[1:2], problem.observable[2:]):
        assert_bars_cover_errors(
            run_job, replace(problem, observable=part, cutoff=min(problem.cutoff, part[0][1] / 10))
        )
