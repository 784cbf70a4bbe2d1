"""The jobs of the wide workloads: circuit shapes and features that the standard workloads lack."""

import math
import random
from itertools import combinations

from benchmarks.circuits import (
    Json,
    compile_rotation,
    format_neel_state,
    format_pauli,
    list_bonds,
    list_matchings,
    list_square_bonds,
    make_hopping_gates,
    make_job,
    make_rotation,
)
from benchmarks.standard_jobs import HUBBARD_INTERACTION, build_hubbard


def build_hubbard_by_site() -> Json:
    """Return a triangular 8x8 Hubbard model with interleaved spins, listed site by site in one layer."""
    size, time_step = 8, 0.04
    bonds = list_square_bonds(size) + list_bonds(size, 1, 1)
    gates = []
    for site in range(size**2):
        for neighbor in (second for first, second in bonds if first == site):
            for spin in (0, 1):
                gates += make_hopping_gates((2 * site + spin, 2 * neighbor + spin), -time_step)
        gates.append(make_rotation("ZZ", (2 * site, 2 * site + 1), HUBBARD_INTERACTION * time_step / 2))
    state = "".join("10" if digit == "1" else "01" for digit in format_neel_state(size))
    return make_job([gates], 12, "Z72", state)


def build_hubbard_chain() -> Json:
    """Return a 60-site Hubbard chain with interleaved spins and a large time step."""
    site_count, time_step = 60, 0.2
    layers = [
        [
            gate
            for site in range(parity, site_count - 1, 2)
            for spin in (0, 1)
            for gate in make_hopping_gates((2 * site + spin, 2 * site + 2 + spin), -time_step)
        ]
        for parity in (0, 1)
    ]
    layers.append([make_rotation("ZZ", (2 * site, 2 * site + 1), -time_step) for site in range(site_count)])
    return make_job(layers, 20, "Z60", "1001" * (site_count // 2))


def build_hubbard_uncompiled() -> Json:
    """Return the rotations that build_hubbard_compiled compiles."""
    return build_hubbard(20, size=8, time_step=0.04)


def build_hubbard_compiled() -> Json:
    """Return an 8x8 Hubbard circuit in which each rotation is a CNOT ladder."""
    job = build_hubbard_uncompiled()
    layers = job["circuit"]["layers"]
    job["circuit"]["layers"] = [[gate for rotation in layer for gate in compile_rotation(rotation)] for layer in layers]
    return job


def build_kicked_ising() -> Json:
    """Return a kicked Ising model on a 144-qubit honeycomb lattice, whose couplings are Clifford gates."""
    rungs = [(first, second) for first, second in list_bonds(12, 1, 0) if sum(divmod(first, 12)) % 2 == 0]
    kicks = [make_rotation("X", [qubit], 0.45) for qubit in range(144)]
    couplings = [make_rotation("ZZ", bond, -math.pi / 2) for bond in list_bonds(12, 0, 1) + rungs]
    return make_job([kicks, couplings], 14, "Z78", "0" * 144)


def build_noisy_ising() -> Json:
    """Return the kicked Ising model with depolarizing noise on each bond and amplitude damping on each qubit."""
    job = build_kicked_ising()
    layers = job["circuit"]["layers"]
    bonds = [[int(factor[1:]) for factor in gate["pauli"].split()] for gate in layers[1]]
    layers.append([{"noise": "depolarizing", "qubits": bond, "probability": 0.003} for bond in bonds])
    layers.append([{"noise": "amplitude_damping", "qubits": list(range(144)), "gamma": 0.002}])
    return job


def build_disorder() -> Json:
    """Return 12 unrolled XXZ steps on 7x7 spins in which every gate has its own random angle."""
    random_source = random.Random(2)
    layers = []
    for _ in range(12):
        for matching in list_matchings(7):
            layers.append(
                [
                    make_rotation(letters, bond, random_source.uniform(0.02, 0.12))
                    for bond in matching
                    for letters in ("XX", "YY", "ZZ")
                ]
            )
        layers.append([make_rotation("Z", [qubit], random_source.uniform(-1, 1)) for qubit in range(49)])
    return make_job(layers, 1, "Z24", format_neel_state(7))


def build_long_range() -> Json:
    """Return a transverse-field Ising chain of 48 spins with a power-law coupling between all pairs."""
    couplings = [
        make_rotation("XX", (first, second), 0.2 * (second - first) ** -1.5)
        for first, second in combinations(range(48), 2)
    ]
    fields = [make_rotation("Z", [qubit], 0.25) for qubit in range(48)]
    return make_job([couplings, fields], 14, "Z24", "0" * 48)


def build_large_observable() -> Json:
    """Return a shallow circuit on 64 qubits with an observable of 100,000 random strings of weight 4."""
    random_source = random.Random(3)
    coefficients: dict[str, float] = {}
    while len(coefficients) < 100_000:
        letters = "".join(random_source.choices("XYZZ", k=4))
        pauli = format_pauli(letters, sorted(random_source.sample(range(64), 4)))
        coefficients[pauli] = random_source.choice((-1, 1)) * 10 ** random_source.uniform(-4, -2)
    fields = [make_rotation("Y", [qubit], random_source.uniform(-0.4, 0.4)) for qubit in range(64)]
    couplings = [make_rotation("ZZ", (qubit, qubit + 1), random_source.uniform(-0.4, 0.4)) for qubit in range(63)]
    observable = [{"pauli": pauli, "coefficient": value} for pauli, value in coefficients.items()]
    return make_job([fields, couplings], 2, observable, "01" * 32)


def build_weight_limit() -> Json:
    """Return a 10x10 transverse-field Ising model whose growth is bounded by a limit of 6 on the Pauli weight."""
    couplings = [make_rotation("ZZ", bond, 0.2) for bond in list_square_bonds(10)]
    fields = [make_rotation("X", [qubit], 0.3) for qubit in range(100)]
    return make_job([couplings, fields], 16, "Z55", "0" * 100) | {"truncation": {"max_weight": 6}}


def build_sweep() -> Json:
    """Return 200 parameter points of a two-level alternating ansatz on 6x6 spins, with gradients."""
    bonds = [format_pauli("ZZ", bond) for bond in list_square_bonds(6)]
    layers = []
    for level in range(2):
        layers.append([{"pauli": f"X{qubit}", "parameter": f"beta{level}"} for qubit in range(36)])
        layers.append([{"pauli": pauli, "parameter": f"gamma{level}"} for pauli in bonds])
    layers.append([{"pauli": f"X{qubit}", "parameter": "beta2"} for qubit in range(36)])
    random_source = random.Random(4)
    names = ("beta0", "gamma0", "beta1", "gamma1", "beta2")
    points = [{name: random_source.uniform(0.1, 0.7) for name in names} for _ in range(200)]
    energy = [{"pauli": pauli, "coefficient": -1.0} for pauli in bonds]
    return make_job(layers, 1, energy, "0" * 36) | {"parameters": points, "gradient": True}
