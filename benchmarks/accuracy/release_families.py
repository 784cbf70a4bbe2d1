"""Seeded problems of 12 to 16 qubits, written for the release of 0.7.0 without reading the estimators.

No constant of an estimator may be fitted to them. `measure_independent --release-families` runs them.
"""

import cmath
import math
from collections.abc import Callable, Sequence
from functools import partial
from itertools import combinations
from random import Random

import numpy as np
from openfermion import FermionOperator, hermitian_conjugated, jordan_wigner

from benchmarks.accuracy import independent_solver as solver
from benchmarks.accuracy.independent_families import (
    Bond,
    Family,
    build_circuit_family,
    build_circuit_job,
    build_family,
    build_trotter_step,
    list_chain_bonds,
    list_exchange_terms,
    list_field_terms,
    list_hopping_terms,
    sort_bonds,
)
from benchmarks.accuracy.independent_solver import Terms

VARIANT_COUNT = 6
STEP_COUNT = 60


def convert_to_terms(operator: FermionOperator) -> Terms:
    return [
        (" ".join(f"{letter}{qubit}" for qubit, letter in factors), float(weight.real))
        for factors, weight in jordan_wigner(operator).terms.items()
        if factors and abs(weight) > 1e-12
    ]


def list_hermitian_terms(product: str, weight: complex) -> Terms:
    """Returns `weight` times the fermionic `product`, plus its adjoint."""
    operator = FermionOperator(product, weight)
    return convert_to_terms(operator + hermitian_conjugated(operator))


def list_density_terms(mode_pairs: Sequence[tuple[int, int]], strength: float) -> Terms:
    """Returns `strength` (n - 1/2)(n' - 1/2) for each pair."""
    return [(f"Z{first} Z{second}", strength / 4) for first, second in mode_pairs]


def list_grid_bonds(row_count: int, column_count: int, offset: tuple[int, int], factor: float = 1) -> list[Bond]:
    return [
        (row * column_count + column, (row + offset[0]) * column_count + column + offset[1], factor)
        for row in range(row_count - offset[0])
        for column in range(column_count)
        if 0 <= column + offset[1] < column_count
    ]


def draw_step(generator: Random, outer_terms: Terms, inner_terms: Terms, time_steps: Sequence[float]) -> Terms:
    return build_trotter_step(outer_terms, inner_terms, generator.choice(time_steps), generator.choice([1, 2]))


def draw_occupations(generator: Random, mode_count: int, particle_count: int) -> str:
    occupied_modes = generator.sample(range(mode_count), particle_count)
    return "".join("01"[mode in occupied_modes] for mode in range(mode_count))


def build_extended_hubbard(generator: Random) -> Family:
    """The Hubbard model with a repulsion between neighbors, on the 8-site ring or cube, from a charge density wave."""
    cube = [(site, site | bit, 1.0) for bit in (1, 2, 4) for site in range(8) if not site & bit]
    bonds, sublattice = generator.choice([(list_chain_bonds(8, is_periodic=True), "10101010"), (cube, "10010110")])
    neighbors = [(first + up, second + down) for first, second, _ in bonds for up in (0, 8) for down in (0, 8)]
    interactions = list_density_terms([(site, site + 8) for site in range(8)], generator.uniform(1, 6))
    interactions += list_density_terms(neighbors, generator.uniform(0.3, 1.5))
    step = draw_step(generator, list_hopping_terms(bonds, (0, 8)), interactions, [0.02, 0.04, 0.06])
    observable = generator.choice([[("Z0", 0.5), ("Z8", 0.5)], [("Z0 Z8", 0.25)]])
    return build_circuit_family(step, STEP_COUNT, observable, [sublattice * 2])


def build_kanamori_chain(generator: Random) -> Family:
    """Four sites with two orbitals, Hund's exchange and pair hopping. A mode is 8 spin + 4 orbital + site."""
    interaction = generator.uniform(1.5, 5)
    exchange = interaction * generator.uniform(0.1, 0.25)
    terms = list_hopping_terms(list_chain_bonds(4), (0, 8))
    terms += list_hopping_terms(list_chain_bonds(4, factor=generator.uniform(0.4, 1)), (4, 12))
    interactions: Terms = []
    for site in range(4):
        first_up, second_up, first_down, second_down = range(site, 16, 4)
        terms += list_hermitian_terms(f"{first_up}^ {first_down} {second_down}^ {second_up}", -exchange)
        terms += list_hermitian_terms(f"{first_up}^ {first_down}^ {second_down} {second_up}", exchange)
        for multiple, pairs in (
            (0, [(first_up, first_down), (second_up, second_down)]),
            (2, [(first_up, second_down), (second_up, first_down)]),
            (3, [(first_up, second_up), (first_down, second_down)]),
        ):
            interactions += list_density_terms(pairs, interaction - multiple * exchange)
    step = draw_step(generator, terms, interactions, [0.025, 0.05, 0.08])
    observable = generator.choice([[("Z1", -0.5), ("Z9", 0.5)], [("Z1 Z5", 0.25)], [("Z2", 0.5), ("Z6", -0.5)]])
    state = generator.choice(["1010101001010101", draw_occupations(generator, 16, 7)])
    return build_circuit_family(step, STEP_COUNT, observable, [state])


def build_hofstadter_lattice(generator: Random) -> Family:
    """Interacting spinless fermions expand from one edge of a 3x5 lattice in a magnetic field."""
    flux = generator.choice([1 / 5, 1 / 4, 1 / 3])
    bonds = list_grid_bonds(3, 5, (0, 1)) + list_grid_bonds(3, 5, (1, 0))
    hopping: Terms = []
    for layer in sort_bonds(bonds):
        for first, second, _ in layer:
            phase = 2 * math.pi * flux * (first // 5) * (second == first + 1)
            hopping += list_hermitian_terms(f"{second}^ {first}", -cmath.exp(1j * phase))
    interactions = list_density_terms([bond[:2] for bond in bonds], generator.uniform(-2.5, 2.5))
    step = draw_step(generator, hopping, interactions, [0.03, 0.05, 0.1])
    observable = generator.choice([list_hermitian_terms("2^ 1", 1j), [("Z9", 0.5)], [("Z5 Z9", 0.25)]])
    return build_circuit_family(step, STEP_COUNT, observable, ["11000" * 3])


def build_rashba_wire(generator: Random) -> Family:
    """A 7-site Hubbard wire with spin-orbit coupling and a Zeeman field, which conserves no spin."""
    coupling = generator.uniform(0.3, 1)
    terms = list_hopping_terms(list_chain_bonds(7), (0, 7))
    for layer in sort_bonds(list_chain_bonds(7)):
        for first, second, _ in layer:
            terms += list_hermitian_terms(f"{first}^ {second + 7}", coupling)
            terms += list_hermitian_terms(f"{first + 7}^ {second}", -coupling)
    interactions = list_density_terms([(site, site + 7) for site in range(7)], generator.uniform(-5, 5))
    field = generator.uniform(0, 0.5)
    interactions += list_field_terms("Z", [field] * 7 + [-field] * 7)
    step = draw_step(generator, terms, interactions, [0.025, 0.05, 0.1])
    observable = generator.choice([list_hermitian_terms("3^ 10", 0.5), [("Z3", -0.25), ("Z10", 0.25)]])
    return build_circuit_family(step, STEP_COUNT, observable, [generator.choice(["11110000000111", "10101010101010"])])


def build_dimerized_ring(generator: Random) -> Family:
    """An interacting Su-Schrieffer-Heeger ring of 16 modes, from the free ground state of the other dimerization."""
    dimerization = generator.uniform(0.2, 0.6)
    bonds = [(site, (site + 1) % 16, 1 + dimerization * (-1) ** site) for site in range(16)]
    matrix = np.zeros((16, 16))
    for first, second, factor in bonds:
        matrix[first, second] = matrix[second, first] = factor - 2
    orbitals = np.linalg.eigh(matrix)[1].T[:8]
    interactions = list_density_terms([bond[:2] for bond in bonds], generator.uniform(0.5, 3))
    step = draw_step(generator, list_hopping_terms(bonds), interactions, [0.04, 0.07, 0.12])
    observable = generator.choice([list_hermitian_terms("7^ 8", 0.5), [("Z6 Z7", 0.25)], [("Z4 Z9", 0.25)]])
    job = build_circuit_job(16, step, STEP_COUNT, observable, [{"orbitals": orbitals.tolist()}])
    return build_family(job, [solver.build_slater_state(orbitals)], [step] * STEP_COUNT, observable)


def build_frustrated_square(generator: Random) -> Family:
    """Stripes on the open 4x4 XXZ model with diagonal couplings."""
    diagonal_factor = generator.uniform(0.3, 0.8)
    bonds = [bond for offset in ((0, 1), (1, 0)) for bond in list_grid_bonds(4, 4, offset)]
    bonds += [bond for offset in ((1, 1), (1, -1)) for bond in list_grid_bonds(4, 4, offset, diagonal_factor)]
    terms = list_exchange_terms(bonds, [1, 1, generator.uniform(0, 2)])
    step = build_trotter_step([], terms, generator.choice([0.04, 0.08, 0.12]), 1)
    axis, state = generator.choice([("Z", "0101" * 4), ("X", "+-+-" * 4)])
    observable = generator.choice([[(f"{axis}5", 0.5)], [(f"{axis}5 {axis}10", 0.25)]])
    return build_circuit_family(step, STEP_COUNT, observable, [state])


def build_cluster_chain(generator: Random) -> Family:
    """A 15-site chain with the three-spin term ZXZ, Ising couplings and a transverse field."""
    cluster_terms = [(f"Z{site - 1} X{site} Z{site + 1}", -1.0) for site in range(1, 14)]
    terms = list_exchange_terms(list_chain_bonds(15), [generator.uniform(0.5, 2), 0, generator.uniform(1, 5)])
    terms += list_field_terms("X", [generator.uniform(0.3, 1.2)] * 15)
    step = draw_step(generator, cluster_terms, terms, [0.02, 0.04, 0.07])
    observable = generator.choice([[("Z6 X7 Z8", 1.0)], [("X7", 1.0)], [("Z6 Z7", 1.0)]])
    return build_circuit_family(step, STEP_COUNT, observable, [generator.choice(["0" * 15, "+" * 15])])


def build_pyrochlore_helix(generator: Random) -> Family:
    """A spin helix on the 16-site breathing pyrochlore torus, with XYZ couplings."""
    ratio = generator.uniform(0.3, 1)
    bonds: list[Bond] = []
    for cell in range(4):
        for first, second in combinations(range(4), 2):
            bonds.append((4 * cell + first, 4 * cell + second, 1))
            bonds.append((4 * (cell ^ first) + first, 4 * (cell ^ second) + second, ratio))
    terms = list_exchange_terms(bonds, [generator.uniform(-1, 1), generator.uniform(-1, 1), 1])
    step = build_trotter_step([], terms, generator.choice([0.05, 0.1, 0.15]), 1)
    polar, pitch = generator.uniform(0.3, 1.5), generator.choice([0, math.pi / 8, math.pi / 2])
    azimuths = [pitch * site for site in range(16)]
    vectors = [[math.sin(polar) * f(azimuth) for f in (math.cos, math.sin)] + [math.cos(polar)] for azimuth in azimuths]
    amplitudes = [[math.cos(polar / 2), math.sin(polar / 2) * cmath.exp(1j * azimuth)] for azimuth in azimuths]
    observable = [(f"{generator.choice('XZ')}0", 0.5)]
    job = build_circuit_job(16, step, STEP_COUNT, observable, [{"bloch": vectors}])
    return build_family(job, [solver.build_product_state(amplitudes)], [step] * STEP_COUNT, observable)


def build_east_model(generator: Random) -> Family:
    """A kinetically constrained chain of 14 spins: a spin flips only if its left neighbor is excited."""
    amplitude = generator.uniform(0.5, 1.3)
    flips = [
        term
        for parity in (1, 2)
        for site in range(parity, 14, 2)
        for term in ((f"X{site}", -amplitude / 2), (f"Z{site - 1} X{site}", amplitude / 2))
    ]
    step = draw_step(generator, flips, list_field_terms("Z", [-0.5] * 14), [0.1, 0.15, 0.25])
    state = "1" + generator.choice(["0" * 13, "1" * 13, draw_occupations(generator, 13, 4)])
    return build_circuit_family(step, STEP_COUNT, [(f"Z{generator.choice([7, 10, 13])}", 0.5)], [state])


def build_spin_glass(generator: Random) -> Family:
    """A 14-spin Ising glass on a ring with random chords, in a tilted field."""
    sites = generator.sample(range(14), 14)
    pairs = [bond[:2] for bond in list_chain_bonds(14, is_periodic=True)]
    pairs += zip(sites[::2], sites[1::2], strict=True)
    couplings = [(f"Z{first} Z{second}", generator.gauss(0, 1)) for first, second in pairs]
    couplings += list_field_terms("Z", [generator.uniform(0, 0.5)] * 14)
    step = draw_step(generator, list_field_terms("X", [generator.uniform(0.4, 1.5)] * 14), couplings, [0.03, 0.06])
    state, observable = generator.choice([(draw_occupations(generator, 14, 7), "Z3"), ("+" * 14, "X3")])
    return build_circuit_family(step, STEP_COUNT, [(observable, 1.0)], [state])


def build_variant(builder: Callable[[Random], Family], seed: int) -> Family:
    return builder(Random(f"{builder.__name__}-{seed}"))


FAMILIES: dict[str, Callable[[], Family]] = {
    f"{builder.__name__.removeprefix('build_')}_{seed}": partial(build_variant, builder, seed)
    for seed in range(VARIANT_COUNT)
    for builder in (
        build_extended_hubbard,
        build_kanamori_chain,
        build_hofstadter_lattice,
        build_rashba_wire,
        build_dimerized_ring,
        build_frustrated_square,
        build_cluster_chain,
        build_pyrochlore_helix,
        build_east_model,
        build_spin_glass,
    )
}
