"""Families in which one spin precesses in the field of a bath, so that many truncated terms add with one sign.

Each hides that field from the correction in another way. The values are in closed form, unless a family says otherwise.
"""

import math
from random import Random

import numpy as np

from benchmarks.accuracy.family_builder import Problem, build_job, index_families, list_fields, solve_job
from benchmarks.accuracy.problems import Job


def build_star(rng: Random, sizes: list[int], axis: str = "Z") -> tuple[Job, int, float, int]:
    """Return the job, the bath size, the angle of a bond and `repeat`. Qubit 0 is in the state +, and the bath in 0."""
    size, repeat = rng.choice(sizes), rng.choice([1, 4, 20])
    angle = rng.choice([0.1, 0.4, 1.5]) / size / repeat
    bonds = [(f"Z0 {axis}{site}", angle) for site in range(1, size + 1)]
    return build_job(bonds, 1, repeat, "+" + "0" * size, [("X0", 1)]), size, angle, repeat


def list_ghz_gates(size: int) -> list[Job]:
    return [{"gate": "h", "qubits": [1]}, *({"gate": "cx", "qubits": [site, site + 1]} for site in range(1, size))]


def compute_precession(size: int, angle: float, repeat: int) -> list[float]:
    return [math.cos(size * angle * step) for step in range(1, repeat + 1)]


def build_ghz_bath(rng: Random) -> Problem:
    """A bath in a GHZ state, with or without a weight limit."""
    job, size, angle, repeat = build_star(rng, [8, 16, 40, 150])
    job["prepare"] = {"gates": list_ghz_gates(size)}
    if rng.random() < 0.3:
        job["truncation"] = {"max_weight": 2}
    return job, compute_precession(size, angle, repeat)


def build_ghz_circuit(rng: Random) -> Problem:
    """The circuit itself prepares the GHZ state and then tilts it, so that it has no order along the bonds before."""
    job, size, angle, repeat = build_star(rng, [8, 16, 40, 150], "X")
    tilt = rng.choice([0.3, 0.7, 1.2])
    tilts = [{"pauli": f"Y{site}", "angle": tilt} for site in range(1, size + 1)]
    job["circuit"] = {"gates": list_ghz_gates(size) + tilts + job["circuit"]["gates"] * repeat}
    return job, [(complex(math.cos(angle * repeat), math.sin(tilt) * math.sin(angle * repeat)) ** size).real]


def build_fast_field(rng: Random) -> Problem:
    """A strong field that changes no value shortens the correction's horizon."""
    job, size, angle, _ = build_star(rng, [8, 16, 40, 150])
    repeat = rng.choice([30, 200])
    angle *= job["circuit"]["repeat"] / repeat
    terms = [(f"Z0 Z{site}", angle) for site in range(1, size + 1)] + list_fields(size + 1, {"Z": 0.7})[1:]
    return build_job(terms, 1, repeat, "+" + "0" * size, [("X0", 1)]), compute_precession(size, angle, repeat)


def build_turning_bath(rng: Random) -> Problem:
    """A field turns the bath from z towards the bonds' axis, mostly after the horizon that a further qubit sets."""
    size, repeat = rng.choice([8, 16, 40, 150]), rng.choice([30, 100])
    angle, field = rng.choice([0.2, 1]) / size / repeat, rng.choice([1, 3]) / repeat
    terms = [(f"Z0 X{site}", angle) for site in range(1, size + 1)] + list_fields(size + 1, {"Y": field})[1:]
    job = build_job([*terms, (f"Z{size + 1}", 0.7)], 1, repeat, "+" + "0" * (size + 1), [("X0", 1)])
    turn = np.array([[math.cos(field / 2), -math.sin(field / 2)], [math.sin(field / 2), math.cos(field / 2)]])
    kick = math.cos(angle / 2) * np.eye(2) - 1j * math.sin(angle / 2) * np.array([[0, 1], [1, 0]])
    states, values = [np.array([1, 0])] * 2, []
    for _ in range(repeat):
        states = [turn @ kick @ states[0], turn @ kick.conj() @ states[1]]
        values.append((np.vdot(*states) ** size).real)
    return job, values


def build_growing_cat(rng: Random) -> Problem:
    """A second central spin turns a product state of the bath into a cat state, whose mean field stays 0."""
    job, size, angle, repeat = build_star(rng, [8, 16, 40, 150], "Y")
    turn = rng.choice([0.2, 0.7])
    turns = [{"pauli": f"X{site} Z{size + 1}", "angle": turn} for site in range(1, size + 1)]
    job |= {"qubits": size + 2, "initial_states": ["+" + "0" * size + "+"]}
    job["circuit"] = {"gates": turns + job["circuit"]["gates"] * repeat}
    return job, [(complex(math.cos(angle * repeat), math.sin(turn) * math.sin(angle * repeat)) ** size).real]


def build_ghz_string(rng: Random) -> Problem:
    """No qubit has many neighbors: each factor of a string of X has a bond to one qubit of a second GHZ state."""
    size, repeat = rng.choice([10, 30, 80]), rng.choice([1, 4, 20])
    angle = rng.choice([0.1, 0.4, 1.5]) / size / repeat
    bonds = [(f"Z{site} Z{size + site}", angle) for site in range(1, size + 1)]
    job = build_job(bonds, 1, repeat, "0" * (2 * size + 1), [(" ".join(f"X{site}" for site in range(1, size + 1)), 1)])
    partner_gates = [gate | {"qubits": [size + qubit for qubit in gate["qubits"]]} for gate in list_ghz_gates(size)]
    job["prepare"] = {"gates": list_ghz_gates(size) + partner_gates}
    return job, compute_precession(size, angle, repeat)


def build_heisenberg_star(rng: Random) -> Problem:
    """Isotropic bonds to a bath that the circuit puts into a GHZ state, solved as a state vector."""
    size, repeat = rng.choice([8, 14]), rng.choice([1, 4])
    angle = rng.choice([0.1, 0.4, 1.5]) / size / repeat
    bonds = [(f"{axis}0 {axis}{site}", angle) for site in range(1, size + 1) for axis in "XYZ"]
    ladder = [(f"Y1 {' '.join(f'X{site}' for site in range(2, size + 1))}", rng.choice([0.7, math.pi / 2]))]
    return solve_job(build_job(ladder + bonds * repeat, 1, 1, "+" + "0" * size, [("X0", 1)]))


COHERENT_FAMILIES = index_families(
    build_ghz_bath,
    build_ghz_circuit,
    build_fast_field,
    build_turning_bath,
    build_growing_cat,
    build_ghz_string,
    build_heisenberg_star,
)
