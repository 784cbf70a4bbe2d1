"""The jobs of the standard workloads, which have published check values."""

import random

from benchmarks.circuits import (
    Json,
    format_neel_state,
    format_pauli,
    list_matchings,
    list_square_bonds,
    make_hopping_gates,
    make_job,
    make_rotation,
)

HUBBARD_INTERACTION = 4.0


def build_hubbard(step_count: int, size: int = 12, time_step: float = 0.025) -> Json:
    """Return a Neel quench with four hopping layers and one interaction layer; all spin-up qubits come first."""
    site_count = size**2
    layers = []
    for matching in list_matchings(size):
        bonds = matching + [(first + site_count, second + site_count) for first, second in matching]
        layers.append([gate for bond in bonds for gate in make_hopping_gates(bond, -time_step)])
    interaction_angle = HUBBARD_INTERACTION * time_step / 2
    layers.append([make_rotation("ZZ", (site, site + site_count), interaction_angle) for site in range(site_count)])
    center = size // 2
    return make_job(
        layers, step_count, f"Z{center * size + center}", format_neel_state(size) + format_neel_state(size, 0)
    )


def build_ising() -> Json:
    """Return 21 steps of a 12x12 Ising model in a tilted field."""
    time_step = 0.05
    couplings = [make_rotation("ZZ", bond, 1.5 * time_step) for bond in list_square_bonds(12)]
    fields = [[make_rotation(axis, [qubit], time_step) for qubit in range(144)] for axis in "ZX"]
    return make_job([couplings, *fields], 21, "Z77 Z78", "0" * 144)


def build_heisenberg() -> Json:
    """Return three XXZ brickwork steps on 6x6 spins, with angles at which most terms branch."""
    angles = {"XX": 0.5, "YY": 0.5, "ZZ": 0.3}
    layers = [
        [make_rotation(letters, bond, angle) for bond in matching for letters, angle in angles.items()]
        for matching in list_matchings(6)
    ]
    return make_job(layers, 3, "Z21", format_neel_state(6))


def build_ansatz() -> Json:
    """Return the energy gradient of an 8x8 transverse-field Ising ansatz in which each gate has its own parameter."""
    strings = {
        "bond": [format_pauli("ZZ", bond) for matching in list_matchings(8) for bond in matching],
        "field": [format_pauli("X", [qubit]) for qubit in range(64)],
    }
    random_source = random.Random(1)
    layers: list[list[Json]] = []
    point: dict[str, float] = {}
    for level in range(6):
        for kind, paulis in strings.items():
            names = [f"{kind}{level}_{index}" for index in range(len(paulis))]
            layers.append([{"pauli": pauli, "parameter": name} for pauli, name in zip(paulis, names, strict=True)])
            point |= {name: random_source.uniform(-0.5, 0.5) for name in names}
    energy = [{"pauli": pauli, "coefficient": -1.0} for paulis in strings.values() for pauli in paulis]
    return make_job(layers, 1, energy, "0" * 64) | {"parameters": [point], "gradient": True}
