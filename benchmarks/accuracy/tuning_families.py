"""The seeded problem families on which the constants of the error bars were chosen."""

import itertools
import math
from random import Random
from typing import Any

from benchmarks.accuracy.analytic_families import (
    build_central_spin,
    build_collective,
    build_crosstalk,
    build_long_range,
)
from benchmarks.accuracy.family_builder import (
    WEAK_VALUES,
    Problem,
    Terms,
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


def build_mixed(rng: Random) -> Problem:
    """Chains, stars and complete graphs of 6 to 12 spins, with one optional extreme setting."""
    size, time_step, repeat = rng.choice([6, 8, 10, 12]), rng.choice([0.02, 0.05, 0.1, 0.2]), rng.choice([10, 20, 40])
    bonds = list_chain_bonds(size)
    couplings: Any = rng.choice([{"Z": 1}, {"X": 1, "Y": 1, "Z": rng.choice([0, 0.5, 1, 2])}])
    fields = {"X": rng.choice([0.3, 1, 2] if len(couplings) == 1 else [0, 0.2]), "Z": rng.choice([0, 0.5])}
    variant = rng.choice(["plain", "small_step", "long", "strong_field", "floquet", "complete", "star", "disorder"])
    if variant == "small_step":
        time_step, repeat = rng.choice([0.01, 0.003]), 200
    elif variant == "long":
        repeat = 150
    elif variant == "strong_field":
        fields, time_step, repeat = {rng.choice("XZ"): rng.choice([5, 10]), "Y": 0.2}, 0.02, 100
    elif variant == "floquet":
        fields, couplings, time_step = {"X": math.pi - rng.choice([0.03, 0.1, 0.3])}, {"Z": rng.uniform(0.3, 1.5)}, 1
    elif variant in ("complete", "star"):
        bonds = [bond for bond in itertools.combinations(range(size), 2) if variant == "complete" or size // 2 in bond]
        couplings = {axis: 2 * value / size for axis, value in couplings.items()}
    terms = list_couplings(bonds, couplings) + list_fields(size, fields)
    if variant == "disorder":
        terms += [(f"Z{site}", rng.uniform(-6, 6)) for site in range(size)]
    return solve_job(build_job(terms, time_step, repeat, choose_state(rng, size), choose_observable(rng, size)))


def build_weak_term(rng: Random) -> Problem:
    """A weak field or coupling on 8 to 12 spins, whose truncated norm can be below that of the strong terms."""
    size, strength = rng.choice([8, 10, 12]), rng.choice([0.1, 0.01, 0.001])
    couplings: Any
    couplings, fields = rng.choice(
        [
            ({"X": 1, "Y": 1, "Z": rng.choice([0, 1])}, {"X": strength}),
            ({"Z": strength}, {"X": 1, "Z": 0.5}),
            ({"Z": 1}, {"X": 0.5, "Z": strength}),
        ]
    )
    terms = list_couplings(list_chain_bonds(size), couplings) + list_fields(size, fields)
    return solve_random_quench(rng, terms, size, [0.01, 0.025, 0.1], [50, 100, 300])


def build_small_chain(rng: Random, is_prepared: bool = False) -> Problem:
    size = rng.choice([4, 5, 6])
    states: list[Any] = ["+" * size, "0" * size, "neel", "r" * size, "+" + "0" * (size - 1)]
    if is_prepared:
        states = [{"singlets": [[0, 1], [2, 3]]}, {"bloch": [[0.6, 0, 0.8]] * size}, "0" + "m" * (size - 1)]
    model = {
        "type": rng.choice(["heisenberg", "ising"]),
        "size": [1, size],
        "coupling": rng.choice([1, 1, 0.1]),
        "field": [rng.choice(WEAK_VALUES[1:]), 0, rng.choice(WEAK_VALUES)],
        "time_step": rng.choice([0.005, 0.01, 0.025, 0.05, 0.1]),
        "steps": rng.choice([20, 50, 100, 400]),
    }
    quantity: Any = rng.choice(
        [
            {"quantity": "spin", "site": 1},
            {"quantity": "spin"},
            {"quantity": "spin_correlation", "sites": [0, size - 1]},
        ]
    )
    return {
        "model": model,
        "initial_states": [rng.choice(states)],
        "observable": quantity | {"axis": rng.choice("xyz")},
    }, None


def build_prepared_chain(rng: Random) -> Problem:
    return build_small_chain(rng, is_prepared=True)


def build_small_hubbard(rng: Random) -> Problem:
    size = rng.choice([[1, 2], [1, 3], [1, 4], [2, 2]])
    occupations = [
        "neel",
        "neel",
        {"up": [0], "down": [0]},
        {"fermi_sea": {"up": 1, "down": 1}},
        {"singlets": [[0, 1]]},
    ]
    model = {
        "type": "hubbard",
        "size": size,
        "interaction": rng.choice([0.01, 0.1, 4, 8, 30]),
        "hopping": rng.choice([1, 1, 0.05]),
        "order": rng.choice([1, 2]),
        "occupations": rng.choice(occupations),
        "potentials": [rng.choice(WEAK_VALUES) * site for site in range(size[0] * size[1])],
        "time_step": rng.choice([0.005, 0.01, 0.025, 0.05, 0.1]),
        "steps": rng.choice([20, 50, 100, 200]),
    }
    observable = rng.choice(
        [
            {"quantity": "density", "site": 0},
            {"quantity": "spin", "site": 0},
            {"quantity": "double_occupancy"},
            {"quantity": "spin_correlation", "sites": [0, 1]},
        ]
    )
    return {"model": model, "observable": observable}, None


def build_gradient(rng: Random) -> Problem:
    job, _ = build_small_chain(rng, is_prepared=rng.random() < 0.2)
    model = job["model"]
    axis = rng.choice([0, 2])
    point = {"field": model["field"][axis], "coupling": model["coupling"]}
    model["field"][axis], model["coupling"] = {"parameter": "field"}, {"parameter": "coupling"}
    model["steps"] = min(model["steps"], 200)
    return job | {"parameters": [point], "gradient": True}, None


def build_hubbard(rng: Random) -> Problem:
    """Quenches of 6 sites from weak to strong coupling, as Jordan-Wigner gates."""
    bonds = rng.choice([list_chain_bonds(6), [(0, 1), (3, 4), (1, 2), (4, 5), (0, 3), (1, 4), (2, 5)]])
    terms: Terms = [
        (
            " ".join(
                [
                    f"{axis}{first + offset}",
                    *(f"Z{site + offset}" for site in range(first + 1, second)),
                    f"{axis}{second + offset}",
                ]
            ),
            -1,
        )
        for first, second in bonds
        for offset in (0, 6)
        for axis in "XY"
    ]
    interaction = rng.choice([0.1, 1, 4, 8, 16, -4])
    terms += [(f"Z{site} Z{site + 6}", interaction / 2) for site in range(6)]
    state = rng.choice(["101010010101", "".join(rng.choices("01", k=12))])
    observable: Any = rng.choice(
        [[("Z1", -0.25), ("Z7", 0.25)], [("Z1", -0.25), ("Z7", -0.25), ("Z1 Z7", 0.25)], [("Z1 Z2", 1)]]
    )
    return solve_job(build_job(terms, rng.choice([0.0125, 0.025, 0.05]), rng.choice([10, 20, 40]), state, observable))


def build_dipolar(rng: Random) -> Problem:
    size, exponent = rng.choice([8, 10, 12]), rng.choice([1, 3, 6])
    couplings = rng.choice([{"X": 1, "Y": 1}, {"X": 1, "Y": 1, "Z": -2}, {"X": 1}])
    terms = [
        (f"{axis}{first} {axis}{second}", value / (second - first) ** exponent)
        for first, second in itertools.combinations(range(size), 2)
        for axis, value in couplings.items()
    ]
    terms += list_fields(size, {"Z": rng.choice(WEAK_VALUES)})
    return solve_random_quench(rng, terms, size, [0.01, 0.03, 0.1], [10, 30])


def build_many_terms(rng: Random) -> Problem:
    """Projectors, structure factors, and one large term with many small ones."""
    size, axis = rng.choice([8, 10]), rng.choice("XZ")
    strings = [" ".join(f"{axis}{site}" for site in range(8) if mask >> site & 1) for mask in range(1, 256)]
    observable = rng.choice(
        [
            [(string, 1 / 256) for string in strings],
            list_couplings(itertools.combinations(range(size), 2), {axis: 2 / size**2}),
            [(string, 1 if index == 0 else 2e-4) for index, string in enumerate(strings)],
        ]
    )
    terms = list_couplings(list_chain_bonds(size), {"Z": 1}) + list_fields(
        size, {"X": rng.choice([0.02, 0.3, 1]), "Z": 0.3}
    )
    return solve_job(
        build_job(terms, rng.choice([0.02, 0.1]), rng.choice([5, 20, 50]), choose_state(rng, size), observable)
    )


def build_unrolled(rng: Random) -> Problem:
    """Ramps and echoes as a single repetition."""
    size, step_count, strength = rng.choice([4, 6, 10]), rng.choice([10, 40, 150]), rng.choice(WEAK_VALUES[2:])
    couplings = list_couplings(list_chain_bonds(size), rng.choice([{"Z": 1}, {"X": 1, "Y": 1, "Z": 1}]))
    terms = [
        term
        for step in range(1, step_count + 1)
        for term in couplings + list_fields(size, {"X": strength * step / step_count, "Y": strength / 2})
    ]
    if rng.random() < 0.3:
        terms += [("Z0", 3)] + [(pauli, -1.01 * value) for pauli, value in reversed(terms)]
    return solve_job(
        build_job(terms, rng.choice([0.02, 0.1]), 1, choose_state(rng, size), choose_observable(rng, size))
    )


def build_noisy(rng: Random) -> Problem:
    size = 6
    terms = list_couplings(list_chain_bonds(size), rng.choice([{"Z": 1}, {"X": 1, "Y": 1}]))
    terms += list_fields(size, {"X": rng.choice(WEAK_VALUES[2:]), "Z": rng.choice(WEAK_VALUES)})
    job = build_job(
        terms,
        rng.choice([0.03, 0.1, 0.4]),
        rng.choice([20, 100]),
        choose_state(rng, size),
        choose_observable(rng, size),
    )
    rate = rng.choice([1e-4, 1e-3, 0.02])
    channel = rng.choice(
        [{"noise": "depolarizing", "probability": rate}, {"noise": "amplitude_damping", "gamma": rate}]
    )
    job["circuit"]["gates"] += [channel | {"qubits": [site]} for site in range(size)]
    return job, None


def build_variational(rng: Random) -> Problem:
    """Gradients with scaled parameters, one of which is at or near 0."""
    size, scale = 6, rng.choice([0.02, 0.1, 1, 10])
    terms = [(pauli, "coupling") for pauli, _ in list_couplings(list_chain_bonds(size), {"Z": 1})]
    terms += [(f"X{site}", "field") for site in range(size)]
    pattern = rng.choice(["Y{0}", "Z{0}", "X{0} X{1}"])
    terms += [(pattern.format(site, (site + 2) % size), "probe") for site in range(size)]
    job = build_job([], 1, rng.choice([3, 10, 40]), choose_state(rng, size), choose_observable(rng, size))
    job["circuit"]["gates"] = [{"pauli": pauli, "angle": {"parameter": name, "scale": scale}} for pauli, name in terms]
    angles = {
        "coupling": rng.choice([0.001, 0.1, 0.5]),
        "field": rng.choice([0.003, 0.1, 0.6]),
        "probe": rng.choice([0, 1e-4, 0.01]),
    }
    return job | {"gradient": True, "parameters": [{name: angle / scale for name, angle in angles.items()}]}, None


def build_prepared_hubbard(rng: Random) -> Problem:
    occupations = [
        {"fermi_sea": {"up": 2, "down": 3}},
        {"singlets": [[0, 1], [2, 3]]},
        {"densities": {"up": 0.8, "down": 0.3}},
    ]
    model = {
        "type": "hubbard",
        "size": [1, 5],
        "interaction": rng.choice([0.3, 4, 12]),
        "order": rng.choice([1, 2]),
        "next_hopping": rng.choice([0, 0.01, 0.3]),
        "occupations": rng.choice(occupations),
        "time_step": rng.choice([0.01, 0.025, 0.05]),
        "steps": rng.choice([10, 20]),
    }
    observable = rng.choice(
        [
            {"quantity": "double_occupancy", "site": 2},
            {"quantity": "charge_correlation", "sites": [1, 3]},
            {"quantity": "spin_correlation", "sites": [1, 2], "axis": "x"},
        ]
    )
    return {"model": model, "observable": observable}, None


def build_qaoa(rng: Random) -> Problem:
    size, level_count, magnitude = rng.choice([6, 8]), rng.choice([2, 4]), rng.choice([0.005, 0.05, 0.5])
    edges = rng.sample(list(itertools.combinations(range(size), 2)), 2 * size)
    layers = [list_couplings(edges, {"Z": 1 / len(edges)}), list_fields(size, {"X": 1})] * level_count
    gates = [{"pauli": pauli, "parameter": f"p{index}"} for index, layer in enumerate(layers) for pauli, _ in layer]
    point = {f"p{index}": magnitude * rng.uniform(-1, 2) for index in range(len(layers))}
    return add_parameters(build_job([], 1, 1, "+" * size, layers[0]), gates, point)


TUNING_FAMILIES = index_families(
    build_central_spin,
    build_qaoa,
    build_crosstalk,
    build_mixed,
    build_weak_term,
    build_small_chain,
    build_prepared_chain,
    build_small_hubbard,
    build_long_range,
    build_gradient,
    build_hubbard,
    build_collective,
    build_dipolar,
    build_many_terms,
    build_unrolled,
    build_noisy,
    build_variational,
    build_prepared_hubbard,
)
