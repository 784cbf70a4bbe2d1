"""Tuning families of many spins whose values follow from a symmetry or a closed form."""

import itertools
import math
from random import Random

import numpy as np

from benchmarks.accuracy.family_builder import Problem, build_job, list_couplings, list_fields


def build_long_range(rng: Random) -> Problem:
    """One of 20 to 100 tilted spins with power-law Ising couplings; the values are in closed form."""
    size, exponent = rng.choice([20, 40, 60, 100]), rng.choice([0, 0.5, 1, 1.5, 3])
    time_step, repeat, tilt = rng.choice([0.01, 0.025, 0.05, 0.1]), rng.choice([10, 20, 40]), rng.uniform(0.4, 1.1)
    angles = np.array([((site + 1) // 2) ** -float(exponent) for site in range(1, size)])
    angles *= 2 * time_step / angles.sum()
    job = build_job(
        [(f"Z0 Z{site + 1}", angle) for site, angle in enumerate(angles)], 1, repeat, "0" * size, [("X0", 1)]
    )
    job["initial_states"] = [{"bloch": [[math.sin(tilt), 0, math.cos(tilt)]] * size}]
    return job, [
        math.sin(tilt) * np.prod(np.cos(step * angles) + 1j * math.cos(tilt) * np.sin(step * angles)).real
        for step in range(1, repeat + 1)
    ]


def build_collective(rng: Random) -> Problem:
    """All-to-all Ising spins in a transverse field, solved in the symmetric subspace."""
    size, time_step, repeat = rng.choice([16, 24, 32]), rng.choice([0.02, 0.05, 0.1]), rng.choice([10, 20, 40])
    coupling, field = rng.choice([0.2, 1, 2]) / size, rng.choice([0.01, 0.3, 1])
    tilt, axis = rng.choice([0, math.pi / 2, 0.6, 1.0]), rng.choice("XYZ")
    terms = list_couplings(itertools.combinations(range(size), 2), {"Z": coupling}) + list_fields(size, {"X": field})
    job = build_job(terms, time_step, repeat, "+" * size if tilt else "0" * size, [(f"{axis}0", 1)])
    if 0 < tilt <= 1:
        job["initial_states"] = [{"bloch": [[math.sin(tilt), 0, math.cos(tilt)]] * size}]
    counts = np.arange(size + 1)
    raising = np.diag(np.sqrt(counts[1:] * (size - counts[:-1])), 1)
    sums = {"X": raising + raising.T, "Y": 1j * (raising.T - raising), "Z": np.diag(size - 2.0 * counts)}
    energies, vectors = np.linalg.eigh(sums["X"])
    step = (vectors * np.exp(-0.5j * field * time_step * energies)) @ vectors.T
    step = step * np.exp(-0.25j * coupling * time_step * (size - 2 * counts) ** 2)
    state = np.sqrt([float(math.comb(size, count)) for count in counts])
    state = state * math.cos(tilt / 2) ** (size - counts) * math.sin(tilt / 2) ** counts
    return job, [np.vdot(state := step @ state, sums[axis] @ state).real / size for _ in range(repeat)]


def build_central_spin(rng: Random) -> Problem:
    """A spin that precesses in the field of 20 to 200 partly polarized ones; the values are in closed form."""
    size, repeat, polarization = rng.choice([20, 60, 200]), rng.choice([10, 50]), rng.choice([0.7, 1])
    total_angle = rng.choice([0.01, 0.1, 0.5])
    angles = [rng.uniform(0, 2) * total_angle / size / repeat for _ in range(size)]
    signs = [1 if rng.random() < polarization else -1 for _ in range(size)]
    state = "+" + "".join("0" if sign > 0 else "1" for sign in signs)
    job = build_job([(f"Z0 Z{site + 1}", angle) for site, angle in enumerate(angles)], 1, repeat, state, [("Y0", 1)])
    frequency = sum(sign * angle for sign, angle in zip(signs, angles, strict=True))
    return job, [math.sin(frequency * step) for step in range(1, repeat + 1)]


def build_crosstalk(rng: Random) -> Problem:
    """An idle qubit with weak two- and three-qubit couplings to a register whose Clifford gates leave it in 0...0."""
    size, repeat, total_angle = rng.choice([12, 40]), rng.choice([5, 30]), rng.choice([0.02, 0.3])
    supports = [rng.sample(range(1, size), rng.randint(1, 2)) for _ in range(3 * size)]
    terms = [(" ".join(f"Z{site}" for site in [0, *support]), rng.expovariate(len(supports))) for support in supports]
    job = build_job(terms, total_angle / repeat, repeat, "+" + "0" * (size - 1), [("Y0", 1)])
    name = rng.choice(["cx", "swap", "cz"])
    job["circuit"]["gates"] += [{"gate": name, "qubits": [site, site + 1]} for site in range(1, size - 1, 2)]
    return job, [
        math.sin(sum(value for _, value in terms) * total_angle * step / repeat) for step in range(1, repeat + 1)
    ]
