"""Seeded problem families that were written after the constants of the error bars had been chosen."""

import math
from random import Random

from benchmarks.accuracy.family_builder import (
    WEAK_VALUES,
    Problem,
    add_parameters,
    build_job,
    choose_observable,
    choose_state,
    index_families,
    list_chain_bonds,
    list_couplings,
    list_fields,
    solve_job,
    solve_random_quench,
)
from benchmarks.accuracy.problems import Job


def build_constrained_chain(rng: Random) -> Problem:
    """The PXP model of Rydberg atoms, or the cluster model, with a detuning."""
    size = rng.choice([8, 10, 12])
    patterns = rng.choice([["X{1}", "Z{0} X{1}", "X{1} Z{2}", "Z{0} X{1} Z{2}"], ["Z{0} X{1} Z{2}", "Y{0} Y{1}"]])
    terms = [(pattern.format(site, site + 1, site + 2), 0.5) for site in range(size - 2) for pattern in patterns]
    terms += list_fields(size, {"Z": rng.choice(WEAK_VALUES)})
    return solve_random_quench(rng, terms, size, [0.03, 0.1, 0.3], [10, 40])


def build_random_hamiltonian(rng: Random) -> Problem:
    """Random strings whose coefficients span four decades, as in a molecule."""
    size = rng.choice([6, 8, 10])

    def draw_term() -> tuple[str, float]:
        sites = rng.sample(range(size), rng.randint(1, 4))
        return " ".join(f"{rng.choice('XYZZ')}{site}" for site in sites), rng.choice([-1, 1]) * 10 ** rng.uniform(-4, 0)

    terms = [draw_term() for _ in range(rng.choice([20, 80]))]
    return solve_random_quench(rng, terms, size, [0.05, 0.3], [5, 30])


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


def build_spin_helix(rng: Random) -> Problem:
    """Transverse spins of an XXZ chain in a tilted, winding product state."""
    size, tilt, pitch = 7, rng.uniform(0.2, 1.5), rng.choice([0, 0.5, 2])
    terms = list_couplings(list_chain_bonds(size), {"X": 1, "Y": 1, "Z": rng.choice(WEAK_VALUES)})
    observable = [(f"{rng.choice('XY')}{rng.randrange(size)}", 1)]
    job = build_job(terms, rng.choice([0.02, 0.1]), rng.choice([20, 80]), "0" * size, observable)
    radius = math.sin(tilt)
    vectors = [
        [radius * math.cos(pitch * site), radius * math.sin(pitch * site), math.cos(tilt)] for site in range(size)
    ]
    return job | {"initial_states": [{"bloch": vectors}]}, None


def build_plaquettes(rng: Random) -> Problem:
    """Four-spin plaquette terms on a ladder, with weak fields."""
    size = rng.choice([6, 8])
    terms = [
        (" ".join(f"{'XZ'[first // 2 % 2]}{first + offset}" for offset in range(4)), 1.0)
        for first in range(0, size - 2, 2)
    ]
    terms += list_fields(size, {"X": rng.choice(WEAK_VALUES[2:]), "Z": rng.choice(WEAK_VALUES)})
    return solve_random_quench(rng, terms, size, [0.05, 0.4], [20, 100])


def build_sensor_gradient(rng: Random) -> Problem:
    """The derivatives of a driven spin by its drive and by its common coupling to 10 others."""
    job = build_job([], 1, rng.choice([5, 50]), "+" + "0" * 10, [(f"{rng.choice('XYZ')}0", 1)])
    job["circuit"]["gates"] = [{"pauli": f"Z0 Z{site}", "parameter": "coupling"} for site in range(1, 11)]
    job["circuit"]["gates"].append({"pauli": "X0", "parameter": "drive"})
    point = {"coupling": rng.choice([0, 1e-4, 3e-3, 0.02]), "drive": rng.choice([1e-3, 0.05, 0.5])}
    return job | {"parameters": [point], "gradient": True}, None


HELD_OUT_FAMILIES = index_families(
    build_spin_helix,
    build_plaquettes,
    build_sensor_gradient,
    build_constrained_chain,
    build_random_hamiltonian,
    build_near_clifford,
    build_free_fermions,
    build_driven_hubbard,
    build_weight_limit,
    build_hardware_ansatz,
    build_hubbard_gradient,
)
