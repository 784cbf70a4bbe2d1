"""The job families of the night. Each builder returns a seeded job without its truncation."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

from benchmarks.circuits import (
    Json,
    format_neel_state,
    list_matchings,
    list_square_bonds,
    make_hopping_gates,
    make_job,
    make_rotation,
)
from benchmarks.compiled_circuits import compile_to_swap_network, unroll_to_qasm
from benchmarks.standard_jobs import build_hubbard

SIZE = 12
REFERENCE_TERM_COUNT = 1e7
MAX_CUTOFF = 1e-2


def choose_observable(generator: random.Random) -> list[Json]:
    """Return Z on a site near the center."""
    return [{"pauli": f"Z{SIZE * generator.randint(4, 7) + generator.randint(4, 7)}", "coefficient": 1.0}]


def build_quench(generator: random.Random) -> Json:
    """Return 80 first-order steps on the open lattice."""
    interaction = generator.uniform(3.8, 4.2)
    return {
        "model": {"type": "hubbard", "size": [SIZE, SIZE], "interaction": interaction, "time_step": 0.025, "steps": 80},
        "observable": choose_observable(generator),
    }


def build_periodic_quench(generator: random.Random) -> Json:
    """Return 24 second-order steps on the periodic lattice with next-nearest hopping."""
    job = build_quench(generator)
    job["model"] |= {"boundary": "periodic", "next_hopping": -0.25, "order": 2, "time_step": 0.06, "steps": 24}
    return job


def make_peierls_gates(first: int, second: int, angle: float, phase: float) -> list[Json]:
    """Return the rotations of a hopping term with a complex amplitude."""
    string = "Z" * (second - first - 1)
    qubits = range(first, second + 1)
    current = [make_rotation(f"X{string}Y", qubits, angle * math.sin(phase))]
    current.append(make_rotation(f"Y{string}X", qubits, -angle * math.sin(phase)))
    return make_hopping_gates((first, second), angle * math.cos(phase)) + (current if phase else [])


def build_disordered_quench(
    generator: random.Random, time_step: float = 0.04, step_count: int = 40, max_potential: float = 1
) -> Json:
    """Return a quench with random potentials and a magnetic flux, which leave no lattice symmetry."""
    site_count = SIZE**2
    flux = 2 * math.pi * generator.uniform(0.05, 0.2)
    layers = [
        [
            gate
            for first, second in matching
            for offset in (0, site_count)
            for gate in make_peierls_gates(
                first + offset, second + offset, -time_step, flux * (first % SIZE) if second - first == SIZE else 0
            )
        ]
        for matching in list_matchings(SIZE)
    ]
    potentials = [generator.uniform(-max_potential, max_potential) for _ in range(site_count)]
    fields = [
        make_rotation("Z", [qubit], -time_step * potentials[qubit % site_count]) for qubit in range(2 * site_count)
    ]
    layers.append(
        [make_rotation("ZZ", (site, site + site_count), 2 * time_step) for site in range(site_count)] + fields
    )
    return make_job(
        layers, step_count, choose_observable(generator), format_neel_state(SIZE) + format_neel_state(SIZE, 0)
    )


def build_swap_network(generator: random.Random) -> Json:
    """Return 20 Hubbard steps as one OpenQASM program, in which fermionic swaps make all hopping terms local."""
    return unroll_to_qasm(compile_to_swap_network(build_hubbard(1, SIZE, generator.uniform(0.078, 0.082))))


def build_floquet(generator: random.Random) -> Json:
    """Return 8 periods of a kicked Ising model with angles at which most terms branch."""
    kicks = [make_rotation("X", [qubit], generator.uniform(0.55, 0.65)) for qubit in range(SIZE**2)]
    couplings = [make_rotation("ZZ", bond, generator.uniform(0.55, 0.65)) for bond in list_square_bonds(SIZE)]
    return make_job([kicks, couplings], 8, choose_observable(generator), "0" * SIZE**2)


def build_gradient_sweep(generator: random.Random, size: int = 8) -> Json:
    """Return four points of a three-level Hamiltonian variational ansatz for the energy of a Hubbard model."""
    site_count = size**2
    groups = [
        [
            gate
            for first, second in matching
            for k in (0, site_count)
            for gate in make_hopping_gates((first + k, second + k), 0)
        ]
        for matching in list_matchings(size)
    ]
    energy = [{"pauli": gate["pauli"], "coefficient": -0.5} for group in groups for gate in group]
    groups.append([make_rotation("ZZ", (site, site + site_count), 0) for site in range(site_count)])
    energy += [{"pauli": gate["pauli"], "coefficient": 1.0} for gate in groups[-1]]
    energy += [{"pauli": f"Z{qubit}", "coefficient": -1.0} for qubit in range(2 * site_count)]
    names = [f"theta{index}" for index in range(3 * len(groups))]
    layers = [
        [{"pauli": gate["pauli"], "parameter": name} for gate in group]
        for name, group in zip(names, 3 * groups, strict=True)
    ]
    points = [{name: generator.uniform(0.2, 0.3) for name in names} for _ in range(4)]
    state = format_neel_state(size) + format_neel_state(size, 0)
    return make_job(layers, 1, energy, state) | {"parameters": points, "gradient": True}


@dataclass(frozen=True)
class Family:
    """The operator peaks at about REFERENCE_TERM_COUNT x (`reference_cutoff` / cutoff) ** `exponent` terms."""

    build_job: Callable[[random.Random], Json]
    job_count: int
    large_term_counts: tuple[float, ...]  # Of the family's large jobs at scale 1.
    reference_cutoff: float
    exponent: float

    def compute_cutoff(self, term_count: float) -> float:
        cutoff = self.reference_cutoff * (REFERENCE_TERM_COUNT / term_count) ** (1 / self.exponent)
        return float(f"{min(cutoff, MAX_CUTOFF):.2e}")


FAMILIES = {
    "quench": Family(build_quench, 100, (6e9, 3e9), 2.38e-5, 2.0),
    "periodic": Family(build_periodic_quench, 50, (4e9, 2e9), 2.78e-5, 2.0),
    "disordered": Family(build_disordered_quench, 46, (3e9, 1.5e9), 3.17e-5, 2.0),
    "qasm": Family(build_swap_network, 14, (2e9, 1e9), 4.8e-5, 1.93),
    "floquet": Family(build_floquet, 36, (2e9, 1e9), 1.3e-4, 1.92),
    "gradient": Family(build_gradient_sweep, 54, (1.6e9, 8e8), 5.9e-4, 1.5),
}
