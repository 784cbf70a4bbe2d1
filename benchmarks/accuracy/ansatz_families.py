"""Families of shallow circuits without a hub, in which the rotations create the order that truncated terms measure.

The values are in closed form, unless a family says otherwise.
"""

import itertools
import math
from random import Random

import numpy as np

from benchmarks.accuracy.family_builder import (
    Problem,
    Terms,
    build_job,
    index_families,
    list_couplings,
    list_fields,
    solve_job,
)


def list_ring_bonds(size: int, max_distance: int) -> list[tuple[int, int]]:
    return [(site, (site + distance) % size) for distance in range(1, max_distance + 1) for site in range(size)]


def format_string(axes: str, sites: list[int]) -> str:
    return " ".join(f"{axis}{site}" for axis, site in zip(axes, sites, strict=True))


def build_ring_ansatz(rng: Random) -> Problem:
    """One layer of ry and one or five of rzz on a regular graph. The measured qubits have no common neighbor."""
    max_distance, measured_count = rng.choice([2, 3, 4, 6, 9]), rng.choice([1, 2, 2, 3, 4])
    spacing, degree = 2 * max_distance + 2, 2 * max_distance
    size = spacing * max(measured_count, 2)
    measured = list(range(0, spacing * measured_count, spacing))
    angle, tilt = rng.uniform(0.2, 3.5) / degree / measured_count, rng.choice([0.1, 0.6, 1.2, 1.5])
    symbol, layer_count = rng.choice("0+"), rng.choice([1, 1, 5])
    tilts = [(f"Y{site}", tilt) for site in range(size) if site not in measured]
    bonds = list_couplings(list_ring_bonds(size, max_distance), {"Z": angle / layer_count})
    state = "".join("+" if site in measured else symbol for site in range(size))
    axes = "".join(rng.choices("XXY", k=measured_count))
    job = build_job(tilts + bonds * layer_count, 1, 1, state, [(format_string(axes, measured), 1)])
    polarization = math.cos(tilt) if symbol == "0" else -math.sin(tilt)
    factor = complex(math.cos(angle), polarization * math.sin(angle)) ** degree
    return job, [factor.real ** axes.count("X") * factor.imag ** axes.count("Y")]


def build_cat_parity(rng: Random) -> Problem:
    """The parity of a cat state from ry and a CNOT ladder, after small phases."""
    size, tilt, total_angle = rng.choice([5, 6, 8, 12, 18, 30]), rng.choice([0.3, 0.6, 1.2]), rng.uniform(0.2, 3.5)
    parity = format_string("X" * size, list(range(size)))
    job = build_job(list_fields(size, {"Z": total_angle / size}), 1, 1, "0" * size, [(parity, 1)])
    ladder = [{"gate": "cx", "qubits": [site, site + 1]} for site in range(size - 1)]
    job["circuit"]["gates"] = [{"pauli": "Y0", "angle": tilt}, *ladder, *job["circuit"]["gates"]]
    return job, [math.sin(tilt) * math.cos(total_angle)]


def build_rotated_cat(rng: Random) -> Problem:
    """The same with a ladder of controlled rotations that are no Clifford gates."""
    size, turn = rng.choice([6, 10, 14, 18]), rng.choice([1.2, 1.45, 1.55])
    tilt, total_angle = rng.choice([0.6, 1.2]), rng.uniform(0.2, 3.5)
    terms: Terms = [("Y0", tilt)]
    for site in range(size - 1):
        terms += [(f"Y{site + 1}", turn), (f"Z{site} Y{site + 1}", -turn)]
    terms += list_fields(size, {"Z": total_angle / size})
    job = build_job(terms, 1, 1, "0" * size, [(format_string("X" * size, list(range(size))), 1)])
    return job, [math.sin(tilt) * math.sin(turn) ** (size - 1) * math.cos(total_angle)]


def build_product_parity(rng: Random) -> Problem:
    """A parity whose qubits each have weak bonds to their own tilted qubits."""
    size, partner_count = rng.choice([4, 6, 10, 16]), rng.choice([1, 2, 3])
    angle, tilt = rng.uniform(0.2, 3.5) / size / partner_count, rng.choice([0.6, 1.2])
    partners = range(size, size * (partner_count + 1))
    terms = [(f"Y{site}", tilt) for site in partners] + [(f"Z{site % size} X{site}", angle) for site in partners]
    parity = format_string("X" * size, list(range(size)))
    job = build_job(terms, 1, 1, "+" * size + "0" * len(partners), [(parity, 1)])
    return job, [(complex(math.cos(angle), math.sin(tilt) * math.sin(angle)) ** partner_count).real ** size]


def build_correlated_neighbors(rng: Random) -> Problem:
    """Control qubits in a superposition correlate the neighbors of the measured qubits, whose mean field stays 0."""
    measured_count, degree = rng.choice([1, 2, 3, 5]), rng.choice([4, 6])
    bath = range(measured_count, measured_count * (degree + 1))
    angle, tilt = rng.uniform(0.2, 3.5) / len(bath), rng.choice([0.7, 1.3])
    control = bath[-1] + 1
    turns = [(f"X{site} Z{control}", tilt) for site in bath]
    if rng.random() < 0.5:
        turns = [(f"X{site} Z{control + site % 3}", tilt) for site in bath]
    bonds = [(f"Z{site % measured_count} Y{site}", angle) for site in bath]
    state = "+" * measured_count + "0" * len(bath) + "+++"
    job = build_job(turns + bonds, 1, 1, state, [(format_string("X" * measured_count, list(range(measured_count))), 1)])
    controls = [int(pauli.split("Z")[1]) - control for pauli, _ in turns]
    value = 0.0
    for signs in itertools.product((1, -1), repeat=3):
        factors = [1 + 0j] * measured_count
        for site, index in zip(bath, controls, strict=True):
            factors[site % measured_count] *= complex(math.cos(angle), signs[index] * math.sin(tilt) * math.sin(angle))
        value += math.prod(factor.real for factor in factors) / 8
    return job, [value]


def build_repeated_phases(rng: Random) -> Problem:
    """Repeated rzz on a regular graph, from tilted qubits."""
    max_distance, measured_count, repeat = rng.choice([3, 6, 9]), rng.choice([1, 2, 3]), rng.choice([2, 4])
    spacing, degree = 2 * max_distance + 2, 2 * max_distance
    size = spacing * max(measured_count, 2)
    measured = list(range(0, spacing * measured_count, spacing))
    angle, tilt = rng.uniform(0.2, 3.5) / degree / measured_count, rng.choice([0.1, 0.6, 1.2])
    bonds = list_couplings(list_ring_bonds(size, max_distance), {"Z": angle})
    state = "".join("+" if site in measured else "0" for site in range(size))
    job = build_job(bonds, 1, repeat, state, [(format_string("X" * measured_count, measured), 1)])
    job["prepare"] = {"gates": [{"pauli": f"Y{site}", "angle": tilt} for site in range(size) if site not in measured]}
    factors = [
        complex(math.cos(angle * step), math.cos(tilt) * math.sin(angle * step)) for step in range(1, repeat + 1)
    ]
    return job, [(factor**degree).real ** measured_count for factor in factors]


def build_ordered_chain(rng: Random) -> Problem:
    """Controlled rotations order a chain along z, without a mean field. The measured qubits have weak bonds to it."""
    measured_count, degree = rng.choice([1, 2, 4, 6]), rng.choice([4, 6])
    chain = range(measured_count, measured_count * (degree + 1))
    turn, angle = rng.choice([1.2, 1.5]), rng.uniform(0.2, 3.5) / len(chain)
    terms: Terms = [(f"Z{site} Y{site + 1}", -turn) for site in chain[:-1]]
    terms += [(f"Z{site % measured_count} Z{site}", angle) for site in chain]
    parity = format_string("X" * measured_count, list(range(measured_count)))
    job = build_job(terms, 1, 1, "+" * (chain[-1] + 1), [(parity, 1)])
    # The values of Z along the chain are a Markov chain.
    transitions = (1 + math.sin(turn) * np.array([[1, -1], [-1, 1]])) / 2
    value = 0.0
    for signs in itertools.product((1, -1), repeat=measured_count):
        weights = np.array([0.5, 0.5])
        for site in chain:
            weights = weights @ transitions * np.exp(1j * signs[site % measured_count] * angle * np.array([1, -1]))
        value += weights.sum().real / 2**measured_count
    return job, [value]


def build_layered_ansatz(rng: Random) -> Problem:
    """Two or three layers of ry and rzz on a regular graph, solved as a state vector."""
    size, max_distance = 15, rng.choice([1, 2, 4, 7])
    terms: Terms = []
    for index in range(rng.choice([2, 3])):
        terms += list_fields(size, {"Y": rng.uniform(0, 1.6 if index == 0 else rng.choice([0.2, 1]))})
        terms += list_couplings(list_ring_bonds(size, max_distance), {"Z": rng.uniform(0.05, 0.8) / max_distance})
    weight = rng.choice([1, 2, 3, 5, 15])
    observable = format_string("".join(rng.choices("XXXYZ", k=weight)), sorted(rng.sample(range(size), weight)))
    return solve_job(build_job(terms, 1, 1, rng.choice("0+") * size, [(observable, 1)]))


def build_dense_quench(rng: Random) -> Problem:
    """Repeated ry and rzz on a regular graph of high degree, solved as a state vector."""
    size, max_distance = 14, rng.choice([2, 4, 6])
    terms = list_fields(size, {"Y": rng.choice([0.03, 0.1, 0.4])})
    terms += list_couplings(list_ring_bonds(size, max_distance), {"Z": rng.uniform(0.02, 0.4) / max_distance})
    weight = rng.choice([1, 2, 4, 14])
    observable = format_string(rng.choice("XXZ") * weight, sorted(rng.sample(range(size), weight)))
    return solve_job(build_job(terms, 1, rng.choice([3, 8]), rng.choice("0+") * size, [(observable, 1)]))


ANSATZ_FAMILIES = index_families(
    build_ring_ansatz,
    build_cat_parity,
    build_rotated_cat,
    build_product_parity,
    build_correlated_neighbors,
    build_repeated_phases,
    build_ordered_chain,
    build_layered_ansatz,
    build_dense_quench,
)
