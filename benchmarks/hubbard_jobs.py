"""Hubbard jobs with less symmetry than the standard workload, and a variational Hubbard circuit."""

import math
import random

from benchmarks.circuits import (
    Bond,
    Json,
    format_neel_state,
    list_matchings,
    list_square_bonds,
    make_hopping_gates,
    make_job,
    make_rotation,
)
from benchmarks.standard_jobs import HUBBARD_INTERACTION, build_hubbard

SIZE = 12
TIME_STEP = 0.025


def list_spin_bonds(bonds: list[Bond], site_count: int) -> list[Bond]:
    """Return the qubit pairs of `bonds` for both spins; all spin-up qubits come first."""
    return [(first + offset, second + offset) for offset in (0, site_count) for first, second in bonds]


def build_hubbard_off_diagonal() -> Json:
    """Return the standard quench with its observable on a site that no lattice reflection fixes."""
    return build_hubbard(80) | {"observable": [{"pauli": f"Z{6 * SIZE + 4}", "coefficient": 1.0}]}


def build_hubbard_periodic() -> Json:
    """Return second-order steps on a periodic lattice with next-nearest hopping, and a spin correlation."""
    model = {
        "type": "hubbard",
        "size": [SIZE, SIZE],
        "boundary": "periodic",
        "next_hopping": -0.3,
        "interaction": HUBBARD_INTERACTION,
        "time_step": 2 * TIME_STEP,
        "steps": 16,
        "order": 2,
    }
    return {"model": model, "observable": {"quantity": "spin_correlation", "sites": [[5, 5], [5, 6]]}}


def make_peierls_gates(bond: Bond, phase: float) -> list[Json]:
    """Return the rotations of one step of hopping along `bond` with the amplitude exp(i phase)."""
    gates = make_hopping_gates(bond, -TIME_STEP * math.cos(phase))
    if phase == 0:
        return gates
    qubits = range(bond[0], bond[1] + 1)
    string = "Z" * (len(qubits) - 2)
    angle = TIME_STEP * math.sin(phase)
    return [*gates, make_rotation(f"X{string}Y", qubits, angle), make_rotation(f"Y{string}X", qubits, -angle)]


def build_hubbard_flux() -> Json:
    """Return the standard quench with random potentials and a flux of 1/7 of a quantum through each plaquette."""
    site_count = SIZE**2
    layers = []
    for matching in list_matchings(SIZE):
        gates = []
        for first, second in list_spin_bonds(matching, site_count):
            is_vertical = second - first == SIZE
            gates += make_peierls_gates((first, second), 2 * math.pi / 7 * (first % SIZE) if is_vertical else 0)
        layers.append(gates)
    job = build_hubbard(50)
    random_source = random.Random(5)
    potentials = [random_source.uniform(-2, 2) for _ in range(site_count)]
    fields = [make_rotation("Z", [qubit], -TIME_STEP * value) for qubit, value in enumerate(potentials * 2)]
    job["circuit"]["layers"] = [*layers, job["circuit"]["layers"][-1] + fields]
    return job


def build_hubbard_sweep(size: int = 4, level_count: int = 2) -> Json:
    """Return the energy and gradient of a Hamiltonian variational ansatz at 100 points, with a parameter per layer."""
    site_count = size**2
    interactions = [make_rotation("ZZ", (site, site + site_count), 0)["pauli"] for site in range(site_count)]

    def list_hopping_strings(bonds: list[Bond]) -> list[str]:
        return [gate["pauli"] for bond in list_spin_bonds(bonds, site_count) for gate in make_hopping_gates(bond, 0)]

    strings_by_layer = [*map(list_hopping_strings, list_matchings(size)), interactions] * level_count
    names = [f"theta{index}" for index in range(len(strings_by_layer))]
    layers = [
        [{"pauli": pauli, "parameter": name} for pauli in strings]
        for name, strings in zip(names, strings_by_layer, strict=True)
    ]
    energy = [{"pauli": pauli, "coefficient": -0.5} for pauli in list_hopping_strings(list_square_bonds(size))]
    energy += [{"pauli": pauli, "coefficient": HUBBARD_INTERACTION / 4} for pauli in interactions]
    random_source = random.Random(6)
    points = [{name: random_source.uniform(-0.5, 0.5) for name in names} for _ in range(100)]
    state = format_neel_state(size) + format_neel_state(size, 0)
    return make_job(layers, 1, energy, state) | {"parameters": points, "gradient": True}
