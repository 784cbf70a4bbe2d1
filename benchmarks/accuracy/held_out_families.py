"""Seeded problem families that were written after the constants of the error bars had been chosen."""

import itertools
import math
from random import Random

from benchmarks.accuracy.family_builder import (
    WEAK_VALUES,
    Problem,
    build_job,
    choose_observable,
    choose_state,
    index_families,
    list_chain_bonds,
    list_couplings,
    list_fields,
    solve_job,
)
from benchmarks.accuracy.problems import Job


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


def build_constrained_chain(rng: Random) -> Problem:
    """The PXP model of Rydberg atoms, or the cluster model, with a detuning."""
    size = rng.choice([8, 10, 12])
    patterns = rng.choice([["X{1}", "Z{0} X{1}", "X{1} Z{2}", "Z{0} X{1} Z{2}"], ["Z{0} X{1} Z{2}", "Y{0} Y{1}"]])
    terms = [(pattern.format(site, site + 1, site + 2), 0.5) for site in range(size - 2) for pattern in patterns]
    terms += list_fields(size, {"Z": rng.choice(WEAK_VALUES)})
    return solve_job(
        build_job(
            terms,
            rng.choice([0.03, 0.1, 0.3]),
            rng.choice([10, 40]),
            choose_state(rng, size),
            choose_observable(rng, size),
        )
    )


def build_random_hamiltonian(rng: Random) -> Problem:
    """Random strings whose coefficients span four decades, as in a molecule."""
    size = rng.choice([6, 8, 10])

    def draw_term() -> tuple[str, float]:
        sites = rng.sample(range(size), rng.randint(1, 4))
        return " ".join(f"{rng.choice('XYZZ')}{site}" for site in sites), rng.choice([-1, 1]) * 10 ** rng.uniform(-4, 0)

    terms = [draw_term() for _ in range(rng.choice([20, 80]))]
    return solve_job(
        build_job(
            terms, rng.choice([0.05, 0.3]), rng.choice([5, 30]), choose_state(rng, size), choose_observable(rng, size)
        )
    )


def build_near_clifford(rng: Random) -> Problem:
    """Random Clifford gates with coherent over-rotations."""
    size = 6
    terms = list_fields(size, {rng.choice("XZ"): 1}) + list_couplings(list_chain_bonds(size), {"Z": 0.5})
    job = build_job(
        terms, rng.choice([1e-3, 0.01, 0.1]), rng.choice([8, 40]), choose_state(rng, size), choose_observable(rng, size)
    )
    name = rng.choice(["h", "s", "x", "sx"])
    job["circuit"]["gates"] += [{"gate": name, "qubits": [site]} for site in range(size)]
    name = rng.choice(["cz", "cx", "swap"])
    job["circuit"]["gates"] += [{"gate": name, "qubits": bond} for bond in list_chain_bonds(size)]
    return job, None


def build_free_fermions(rng: Random) -> Problem:
    size, disorder = rng.choice([4, 6, 8]), rng.choice([0, 0.05, 4])
    model = {
        "type": "hubbard",
        "size": [size, size],
        "interaction": 0,
        "boundary": rng.choice(["open", "periodic"]),
        "potentials": [disorder * rng.uniform(-1, 1) for _ in range(size**2)],
        "time_step": rng.choice([0.01, 0.05, 0.2]),
        "steps": rng.choice([10, 60]),
    }
    return {"model": model, "observable": {"quantity": "spin", "site": rng.randrange(size**2)}}, None


def build_driven_hubbard(rng: Random) -> Problem:
    step_count, amplitude, frequency = rng.choice([10, 40]), rng.choice([0.003, 0.1, 1]), rng.uniform(0.1, 0.6)
    pulse = [amplitude * math.sin(frequency * step) for step in range(step_count)]
    model = {
        "type": "hubbard",
        "size": [2, 2],
        "interaction": rng.choice([0.05, 2, 10]),
        "order": rng.choice([1, 2]),
        "vector_potential": [{"values": pulse}, 0],
        "time_step": rng.choice([0.02, 0.1]),
        "steps": step_count,
    }
    return {
        "model": model,
        "observable": rng.choice([{"quantity": "double_occupancy"}, {"quantity": "spin", "site": 1}]),
    }, None


def build_weight_limit(rng: Random) -> Problem:
    """Frustrated chains under a weight limit."""
    size = rng.choice([8, 10])
    terms = list_couplings(list_chain_bonds(size), {"X": 1, "Z": rng.choice([0.3, 1])})
    terms += list_couplings([(site, site + 2) for site in range(size - 2)], {"Z": 0.5}) + list_fields(size, {"Y": 0.4})
    job = build_job(
        terms, rng.choice([0.03, 0.1]), rng.choice([10, 30]), choose_state(rng, size), choose_observable(rng, size)
    )
    return solve_job(job | {"truncation": {"max_weight": rng.choice([3, 4, 6])}})


def add_parameters(job: Job, gates: list[Job], point: dict[str, float]) -> Problem:
    return job | {"circuit": {"gates": gates}, "parameters": [point], "gradient": True}, None


def build_qaoa(rng: Random) -> Problem:
    size, level_count, magnitude = rng.choice([6, 8]), rng.choice([2, 4]), rng.choice([0.005, 0.05, 0.5])
    edges = rng.sample(list(itertools.combinations(range(size), 2)), 2 * size)
    layers = [list_couplings(edges, {"Z": 1 / len(edges)}), list_fields(size, {"X": 1})] * level_count
    gates = [{"pauli": pauli, "parameter": f"p{index}"} for index, layer in enumerate(layers) for pauli, _ in layer]
    point = {f"p{index}": magnitude * rng.uniform(-1, 2) for index in range(len(layers))}
    return add_parameters(build_job([], 1, 1, "+" * size, layers[0]), gates, point)


def build_hardware_ansatz(rng: Random) -> Problem:
    """One parameter for each rotation, between layers of controlled gates."""
    size, deviation, name = 6, rng.choice([1e-3, 0.02, 0.2, 1]), rng.choice(["cz", "cx"])
    gates: list[Job] = []
    for layer in range(rng.choice([2, 5])):
        gates += [{"pauli": pauli, "parameter": f"{pauli}_{layer}"} for pauli, _ in list_fields(size, {"Y": 1, "Z": 1})]
        gates += [{"gate": name, "qubits": bond} for bond in list_chain_bonds(size)]
    point = {gate["parameter"]: rng.gauss(0, deviation) for gate in gates if "parameter" in gate}
    energy = list_couplings(list_chain_bonds(size), {"Z": 0.1}) + list_fields(size, {"X": 0.07})
    return add_parameters(build_job([], 1, 1, "0" * size, energy), gates, point)


def build_hubbard_gradient(rng: Random) -> Problem:
    model = {
        "type": "hubbard",
        "size": rng.choice([[1, 3], [2, 2]]),
        "interaction": {"parameter": "interaction"},
        "hopping": {"parameter": "hopping"},
        "time_step": rng.choice([0.01, 0.05]),
        "steps": rng.choice([10, 60]),
    }
    point = {"interaction": rng.choice([0, 0.02, 1, 8]), "hopping": rng.choice([0.1, 1])}
    observable = rng.choice([{"quantity": "double_occupancy"}, {"quantity": "spin", "site": 0}])
    return {"model": model, "observable": observable, "parameters": [point], "gradient": True}, None


HELD_OUT_FAMILIES = index_families(
    build_central_spin,
    build_constrained_chain,
    build_random_hamiltonian,
    build_near_clifford,
    build_free_fermions,
    build_driven_hubbard,
    build_weight_limit,
    build_qaoa,
    build_hardware_ansatz,
    build_hubbard_gradient,
)
