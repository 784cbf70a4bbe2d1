"""Families in which each of several rotations of one to three core spins is divided among the spins of a bath.

The bonds conserve the bath's Z, so the exact values are an average over circuits of the core alone.
"""

import math
from random import Random

import numpy as np

from benchmarks.accuracy.exact_circuits import compute_values
from benchmarks.accuracy.family_builder import Problem, Terms, build_job, index_families


def build_layered_bath(rng: Random, coupling_spread: float, tilt: float) -> Problem:
    """The bath is tilted from 0 by the angle `tilt`, which requires a `coupling_spread` of 0."""
    core_size, bath_size = rng.randint(1, 3), rng.choice([9, 17, 25, 61])  # An odd bath never has the field 0.
    max_angle, repeat = rng.choice([0.4, 1, 1.6]), rng.choice([1, 1, 2, 4])
    bath = range(core_size, core_size + bath_size)

    def choose_pauli() -> str:
        qubits = rng.sample(range(core_size), rng.randint(1, min(core_size, 2)))
        return " ".join(f"{rng.choice('XYZ')}{qubit}" for qubit in qubits)

    layers = [
        (choose_pauli(), rng.uniform(-max_angle, max_angle), index == 0 or rng.random() < 0.65)
        for index in range(rng.randint(2, 5))
    ]
    terms: Terms = []
    for pauli, angle, is_divided in layers:
        if is_divided:
            couplings = {site: 1 + rng.uniform(-coupling_spread, coupling_spread) for site in bath}
            terms += [(f"{pauli} Z{site}", angle * couplings[site] / sum(couplings.values())) for site in bath]
        else:
            terms.append((pauli, angle))
    state, observable = "".join(rng.choices("01+-rl", k=core_size)), [(choose_pauli(), 1)]
    job = build_job(terms, 1, repeat, state + "0" * bath_size, observable)
    if tilt:
        job["prepare"] = {"gates": [{"pauli": f"Y{site}", "angle": tilt} for site in bath]}
    values = np.zeros(repeat)
    for flip_count in range(bath_size + 1 if tilt else 1):
        amplitude = math.sin(tilt / 2) ** flip_count * math.cos(tilt / 2) ** (bath_size - flip_count)
        field = 1 - 2 * flip_count / bath_size
        core_terms = [(pauli, angle * field if is_divided else angle) for pauli, angle, is_divided in layers]
        core_values = compute_values(build_job(core_terms, 1, repeat, state, observable), {})
        values += math.comb(bath_size, flip_count) * amplitude**2 * np.array(core_values)
    return job, list(values)


def build_equal_bonds(rng: Random) -> Problem:
    """All branches of a string in a layer have nearly the same magnitude."""
    return build_layered_bath(rng, 0, 0)


def build_unequal_bonds(rng: Random) -> Problem:
    """A cutoff keeps some of a string's branches in a layer, and truncates the others."""
    return build_layered_bath(rng, rng.choice([0.1, 0.5, 1]), 0)


def build_tilted_bath(rng: Random) -> Problem:
    """The core becomes entangled with the bath."""
    return build_layered_bath(rng, 0, rng.choice([0.3, 0.8, math.pi / 2]))


LAYERED_BATH_FAMILIES = index_families(build_equal_bonds, build_unequal_bonds, build_tilted_bath)
