"""Seeded quenches that exceed a term budget of 1e5, with exact values from a state vector."""

import math
from itertools import combinations
from random import Random

from benchmarks.accuracy.exact_hubbard import list_bonds, solve_hubbard
from benchmarks.accuracy.family_builder import (
    Problem,
    Terms,
    build_job,
    index_families,
    list_couplings,
    list_fields,
    solve_job,
)
from benchmarks.accuracy.problems import Job, build_hubbard, build_neel_state, list_sublattice

QUBIT_COUNT = 16
LATTICES = [[1, 16], [2, 8], [4, 4]]


def solve_spin_quench(rng: Random, terms: Terms, states: list[str], duration: float) -> Problem:
    """`duration` is the total angle of a term with the coefficient 1."""
    axis = rng.choice("ZZX")
    state = rng.choice([*states, "".join(rng.choices("01+-", k=QUBIT_COUNT))])
    observable = rng.choice(
        [[(f"{axis}6", 1.0)], [(f"{axis}5 {axis}6", 1.0)], list_fields(QUBIT_COUNT, {axis: 1 / QUBIT_COUNT})]
    )
    if state == states[0] and len(observable) == 1:
        observable = [(observable[0][0].replace("X", "Z"), 1)]
    repeat = rng.choice([25, 50])
    return solve_job(build_job(terms, duration / repeat, repeat, state, observable))


def solve_fermion_quench(rng: Random, terms: Terms, state: str, site: int, duration: float) -> Problem:
    current = [(f"X{site} Y{site + 1}", 0.5), (f"Y{site} X{site + 1}", -0.5)]
    observable = rng.choice([[(f"Z{site}", 1.0)], [(f"Z{site}", 1.0)], [(f"Z{site} Z{site + 1}", 1.0)], current])
    repeat = rng.choice([25, 50])
    return solve_job(build_job(terms, duration / repeat, repeat, state, observable))


def list_hopping_terms(bonds: list[tuple[int, int]], x_value: float, y_value: float) -> Terms:
    """Return Jordan-Wigner strings. Unequal values add pairing."""
    return [
        (" ".join([f"{axis}{first}", *(f"Z{site}" for site in range(first + 1, second)), f"{axis}{second}"]), value)
        for first, second in bonds
        for axis, value in (("X", x_value), ("Y", y_value))
    ]


def build_hubbard_quench(rng: Random) -> Problem:
    size = rng.choice([[1, 10], [2, 5], [3, 3], [2, 5]])
    site_count, time_step = size[0] * size[1], rng.choice([0.025, 0.05, 0.1])
    even_sites = list_sublattice(size, 0)
    occupations = rng.choice(
        [
            {},
            {"down": even_sites},
            {spin: sorted(rng.sample(range(site_count), rng.choice([3, 4, 5]))) for spin in ("up", "down")},
        ]
    )
    quantity: Job = rng.choice(
        [
            {"quantity": "density" if occupations else "spin", "site": 4},
            {"quantity": "double_occupancy", "site": 4},
            {"quantity": "double_occupancy"},
            {"quantity": "spin_correlation", "sites": [3, 4]},
        ]
    )
    interaction = rng.choice([1, 2, 3, 4, -4, 6, 8, 12])
    job = build_hubbard(size, interaction, time_step, round(2 / time_step), quantity, **occupations)
    return job, solve_hubbard(job)["values"]


def build_spinless_fermions(rng: Random) -> Problem:
    size = rng.choice(LATTICES[1:])
    bonds = list_bonds(*size)
    terms = list_hopping_terms(bonds, 1, 1) + list_couplings(bonds, {"Z": rng.choice([0.25, 0.5, 1, 3])})
    state = rng.choice([build_neel_state(size), "1" * 8 + "0" * 8, "".join(rng.choices("01", k=QUBIT_COUNT))])
    return solve_fermion_quench(rng, terms, state, 5, 2.5)


def build_impurity_model(rng: Random) -> Problem:
    """An interacting site with a bath of 7 levels for each spin."""
    terms = [("Z0 Z8", rng.choice([1.0, 2.0, 4.0]))]
    for impurity in (0, 8):
        terms += list_hopping_terms([(impurity, impurity + level) for level in range(1, 8)], 0.4, 0.4)
        terms += [(f"Z{impurity + level}", (level - 4) / 2) for level in range(1, 8)]
    return solve_fermion_quench(rng, terms, "1000011100000111", 0, 5)


def build_ising_quench(rng: Random) -> Problem:
    size = rng.choice(LATTICES[1:])
    fields = {"X": rng.choice([0.5, 1.5, 3]), "Z": rng.choice([0, 0.8])}
    terms = list_couplings(list_bonds(*size), {"Z": 1}) + list_fields(QUBIT_COUNT, fields)
    return solve_spin_quench(rng, terms, ["0" * QUBIT_COUNT, "+" * QUBIT_COUNT], 4)


def build_exchange_quench(rng: Random) -> Problem:
    size = rng.choice(LATTICES)
    couplings = {"X": 1, "Y": rng.choice([1, 1, 0.5]), "Z": rng.choice([0.2, 1, 2])}
    disorder = rng.choice([0, 0, 3])
    terms = list_couplings(list_bonds(*size), couplings)
    terms += [(f"Z{site}", rng.uniform(-disorder, disorder)) for site in range(QUBIT_COUNT)]
    return solve_spin_quench(rng, terms, [build_neel_state(size), "+" * QUBIT_COUNT], 4 if size[0] == 1 else 2)


def build_long_range_ising(rng: Random) -> Problem:
    exponent = rng.choice([1, 2, 3])
    pairs = [(first, second) for first, second in combinations(range(QUBIT_COUNT), 2) if second - first <= 5]
    terms = [(f"Z{first} Z{second}", (second - first) ** -exponent) for first, second in pairs]
    terms += list_fields(QUBIT_COUNT, {"X": rng.choice([0.5, 1, 2])})
    return solve_spin_quench(rng, terms, ["0" * QUBIT_COUNT, "+" * QUBIT_COUNT], 6)


def build_kicked_ising(rng: Random) -> Problem:
    """Most of these steps are too large for a reference."""
    size = rng.choice(LATTICES[1:])
    terms = list_fields(QUBIT_COUNT, {"X": rng.choice([0.3, 0.6, 1])})
    terms += list_couplings(list_bonds(*size), {"Z": rng.choice([0.3, 0.6, math.pi / 2])})
    return solve_job(build_job(terms, 1, 15, "0" * QUBIT_COUNT, [(rng.choice(["Z6", "Z5 Z6"]), 1)]))


def build_pairing_model(rng: Random) -> Problem:
    bonds = list_bonds(*rng.choice(LATTICES[:2]))
    terms = list_hopping_terms(bonds, 1, rng.choice([0.2, 0.6])) + list_couplings(bonds, {"Z": rng.choice([0.3, 1])})
    terms += list_fields(QUBIT_COUNT, {"Z": rng.choice([0, 1])})
    return solve_fermion_quench(rng, terms, rng.choice(["0" * QUBIT_COUNT, "0011" * 4]), 5, 4)


def build_disordered_hubbard(rng: Random) -> Problem:
    size = rng.choice([[2, 5], [3, 3], [1, 10]])
    quantity = {"quantity": rng.choice(["spin", "density", "double_occupancy"]), "site": 4}
    job = build_hubbard(size, rng.choice([2, 4, 8]), 0.04, 60, quantity)
    disorder = rng.choice([1, 4])
    job["model"]["potentials"] = [rng.uniform(-disorder, disorder) for _ in range(size[0] * size[1])]
    return job, solve_hubbard(job)["values"]


def build_compass_model(rng: Random) -> Problem:
    terms = [(f"X{a} X{b}" if b == a + 1 else f"Z{a} Z{b}", 1.0) for a, b in list_bonds(4, 4)]
    terms += list_fields(QUBIT_COUNT, {"Y": rng.choice([0.2, 1]), "Z": rng.choice([0, 0.5])})
    return solve_spin_quench(rng, terms, ["0" * QUBIT_COUNT, "+" * QUBIT_COUNT], 4)


def build_central_spin(rng: Random) -> Problem:
    terms = [
        term
        for site in range(QUBIT_COUNT)
        if site != 6
        for term in list_couplings([(6, site)], dict.fromkeys("XYZ", rng.uniform(0.1, 0.5)))
    ]
    terms.append(("Z6", rng.choice([0, 1])))
    return solve_spin_quench(rng, terms, ["01" * 8], 5)


def build_rydberg_array(rng: Random) -> Problem:
    blockade = rng.choice([1, 2.5])
    bonds = list_bonds(*rng.choice(LATTICES[:2]))
    terms = list_couplings(bonds, {"Z": blockade}) + [(f"Z{site}", -blockade) for bond in bonds for site in bond]
    return solve_spin_quench(rng, terms + list_fields(QUBIT_COUNT, {"X": 1}), ["0" * QUBIT_COUNT, "01" * 8], 5)


# The constants of the error bars of term budgets may be chosen on the tuning families only.
BUDGET_TUNING_FAMILIES = index_families(
    build_hubbard_quench,
    build_spinless_fermions,
    build_impurity_model,
    build_ising_quench,
    build_exchange_quench,
    build_long_range_ising,
    build_kicked_ising,
)
BUDGET_HELD_OUT_FAMILIES = index_families(
    build_pairing_model, build_disordered_hubbard, build_compass_model, build_central_spin, build_rydberg_array
)
