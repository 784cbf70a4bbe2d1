"""Seeded circuits on small lattices whose operators outgrow the truncation: kicked, noisy, driven and variational."""

import math
from random import Random

from benchmarks.accuracy.exact_hubbard import list_bonds, solve_hubbard
from benchmarks.accuracy.family_builder import (
    Problem,
    build_job,
    choose_observable,
    choose_state,
    index_families,
    list_couplings,
    list_fields,
    solve_job,
)
from benchmarks.accuracy.problems import build_hubbard, build_noise_layer, build_variational

SIZES = [[3, 4], [2, 7], [2, 6]]


def build_kicked_lattice(rng: Random) -> Problem:
    size = rng.choice(SIZES)
    site_count = size[0] * size[1]
    terms = list_fields(site_count, {"X": rng.choice([0.1, 0.3, 0.6, 1.2, 2.9]), "Z": rng.choice([0, 0.3])})
    terms += list_couplings(list_bonds(*size), {"Z": rng.choice([0.2, 0.6, 1, -math.pi / 2])})
    state = rng.choice(["0" * site_count, choose_state(rng, site_count)])
    return solve_job(build_job(terms, 1, rng.choice([5, 12]), state, choose_observable(rng, site_count)))


def build_noisy_lattice(rng: Random) -> Problem:
    terms = list_couplings(list_bonds(2, 4), {"X": rng.choice([0, 1]), "Y": rng.choice([0, 0.7]), "Z": 1})
    terms += list_fields(8, {"X": rng.uniform(0, 2)})
    job = build_job(terms, rng.choice([0.1, 0.3]), 10, choose_state(rng, 8), choose_observable(rng, 8))
    rate = rng.choice([0.003, 0.03])
    channel = rng.choice(
        [{"noise": "depolarizing", "probability": rate}, {"noise": "amplitude_damping", "gamma": rate}]
    )
    job["circuit"]["gates"] += build_noise_layer([2, 4], **channel)
    return solve_job(job)


def build_ramped_lattice(rng: Random) -> Problem:
    size, step_count = rng.choice(SIZES), rng.choice([6, 12, 24])
    site_count, first_field, last_field = size[0] * size[1], rng.uniform(0, 3), rng.uniform(0, 3)
    couplings = {"X": rng.choice([0, 0, 0.5]), "Z": rng.choice([-1, 1])}
    terms = []
    for step in range(step_count):
        terms += list_couplings(list_bonds(*size), couplings)
        terms += list_fields(site_count, {"X": first_field + (last_field - first_field) * step / step_count})
    state, observable = choose_state(rng, site_count), choose_observable(rng, site_count)
    return solve_job(build_job(terms, rng.choice([0.06, 0.15]), 1, state, observable))


def build_variational_lattice(rng: Random) -> Problem:
    axes, depth, max_angle = rng.choice(["X", "YX", "ZY"]), rng.choice([2, 3, 4]), rng.choice([0.05, 0.3, 0.8, 3])
    return solve_job(build_variational(rng.choice([[3, 4], [2, 5]]), axes, depth, max_angle, rng.randrange(1000)))


def build_lattice_response(rng: Random) -> Problem:
    """The derivatives of a quench by its couplings and fields, of which one is 0 or small."""
    time_step, size = rng.choice([0.05, 0.15]), rng.choice([[3, 4], [2, 5]])
    site_count = size[0] * size[1]
    layers = {
        "exchange": list_couplings(list_bonds(*size), {"X": 1, "Y": 1}),
        "coupling": list_couplings(list_bonds(*size), {"Z": 1}),
        "field": list_fields(site_count, {"X": 1}),
    }
    point = {name: time_step * rng.uniform(0.3, 2) for name in layers}
    point[rng.choice(list(layers))] *= rng.choice([0, 0.02])
    job = build_job([], 1, rng.choice([4, 10]), choose_state(rng, site_count), choose_observable(rng, site_count))
    job["circuit"]["gates"] = [{"pauli": pauli, "parameter": name} for name in layers for pauli, _ in layers[name]]
    return solve_job(job | {"parameters": [point], "gradient": True})


def build_masked_response(rng: Random) -> Problem:
    """A variational lattice, whose truncated terms hide those of a central spin with one more parameter."""
    job = build_variational([2, 3], rng.choice(["X", "YX"]), 3, rng.choice([0.05, 0.8]), rng.randrange(1000))
    center, bath_size, total_angle = 6, rng.choice([6, 9]), rng.choice([0.003, 0.03, 0.3, 1.5])
    bonds = [
        {"pauli": f"Z{center} Z{center + 1 + index}", "angle": total_angle / bath_size} for index in range(bath_size)
    ]
    job["circuit"]["layers"] += [bonds, [{"pauli": f"{rng.choice('XY')}{center}", "parameter": "tilt"}]]
    job["parameters"][0]["tilt"] = rng.choice([0, 0.003, 0.02, 0.06, 0.2])
    job["observable"].append({"pauli": f"Z{center}", "coefficient": 1})
    return solve_job(job | {"qubits": center + 1 + bath_size, "initial_states": ["+" * (center + 1) + "0" * bath_size]})


def build_distant_defect(rng: Random) -> Problem:
    """A symmetry keeps the value at 0 until the signal of a distant spin arrives, which coarse cutoffs never see."""
    size = rng.choice([[1, 10], [1, 14], [2, 6]])
    site_count = size[0] * size[1]
    couplings = rng.choice([{"X": 1, "Y": 1, "Z": rng.uniform(0, 1.5)}, {"Z": 1.0}, {"Y": 1, "Z": 0.5}])
    terms = list_couplings(list_bonds(*size), couplings) + list_fields(site_count, {"X": rng.choice([0.5, 1])})
    state = (rng.choice(["++", "+-"]) * site_count)[: site_count - 1] + rng.choice("0r")
    observable = [(f"Z{rng.choice([0, 2, 4])}", 1)]
    return solve_job(build_job(terms, rng.choice([0.1, 0.3, 0.7]), rng.choice([20, 50]), state, observable))


def build_strong_interaction(rng: Random) -> Problem:
    """The compiler splits a quarter turn off the interaction."""
    time_step, quantity = rng.choice([0.025, 0.1, 0.2]), rng.choice(["spin", "double_occupancy"])
    size, interaction = rng.choice([[2, 4], [3, 3]]), rng.uniform(1.6, 4.6) / time_step
    job = build_hubbard(size, interaction, time_step, rng.choice([5, 30]), {"quantity": quantity, "site": 4})
    return job, solve_hubbard(job)["values"]


LATTICE_FAMILIES = index_families(
    build_strong_interaction,
    build_distant_defect,
    build_masked_response,
    build_kicked_lattice,
    build_noisy_lattice,
    build_ramped_lattice,
    build_variational_lattice,
    build_lattice_response,
)
