"""The calibration problems, as jobs without a truncation."""

import math
from typing import Any

import numpy as np

from benchmarks.accuracy.exact_hubbard import list_bonds

Job = dict[str, Any]


def list_sublattice(size: list[int], parity: int) -> list[int]:
    return [site for site in range(size[0] * size[1]) if (site // size[1] + site % size[1]) % 2 == parity]


def build_hubbard(
    size: list[int], interaction: float, time_step: float, step_count: int, quantity: Job, **occupations: list[int]
) -> Job:
    model = {"type": "hubbard", "size": size, "interaction": interaction, "time_step": time_step, "steps": step_count}
    neel_state = {"up": list_sublattice(size, 0), "down": list_sublattice(size, 1)}
    return {"model": model | {"occupations": neel_state | occupations}, "observable": quantity}


def build_bond_layer(size: list[int], **angles: float) -> list[Job]:
    """Return the rotations of each bond about XX, YY or ZZ, for keyword arguments such as X=0.1."""
    return [
        {"pauli": f"{axis}{first} {axis}{second}", "angle": angle}
        for first, second in list_bonds(*size)
        for axis, angle in angles.items()
    ]


def build_site_layer(size: list[int], **angles: float) -> list[Job]:
    sites = range(size[0] * size[1])
    return [{"pauli": f"{axis}{site}", "angle": angle} for axis, angle in angles.items() for site in sites]


def build_noise_layer(size: list[int], **channel: Any) -> list[Job]:
    return [{**channel, "qubits": [site]} for site in range(size[0] * size[1])]


def build_circuit(layers: list[list[Job]], repeat: int, state: str, paulis: list[str]) -> Job:
    """The observable is the mean of `paulis`."""
    return {
        "qubits": len(state),
        "circuit": {"layers": layers, "repeat": repeat},
        "initial_states": [state],
        "observable": [{"pauli": pauli, "coefficient": 1 / len(paulis)} for pauli in paulis],
    }


def build_neel_state(size: list[int]) -> str:
    return "".join(str((site // size[1] + site % size[1]) % 2) for site in range(size[0] * size[1]))


def build_variational(size: list[int], axes: str, depth: int, max_angle: float, seed: int) -> Job:
    """Return the energy of an Ising model after layers of ZZ rotations and site rotations, with its gradient."""
    layers: list[list[Job]] = []
    for index in range(depth):
        for name, layer in [
            ("zz", build_bond_layer(size, Z=0)),
            *((axis, build_site_layer(size, **{axis: 0})) for axis in axes),
        ]:
            layers.append([{"pauli": gate["pauli"], "parameter": f"{name}{index}"} for gate in layer])
    paulis = [gate["pauli"] for gate in build_bond_layer(size, Z=0) + build_site_layer(size, X=0)]
    generator = np.random.default_rng(seed)
    point = {layer[0]["parameter"]: generator.uniform(-max_angle, max_angle) for layer in layers}
    return build_circuit(layers, 1, "+" * (size[0] * size[1]), paulis) | {"parameters": [point], "gradient": True}


# The constants of the error bars were chosen on these problems.
TUNING_PROBLEMS = {
    "hubbard_3x4": build_hubbard([3, 4], 4, 0.025, 60, {"quantity": "spin", "site": 5}),
    "doped_hubbard_3x4": build_hubbard(
        [3, 4], 8, 0.025, 40, {"quantity": "double_occupancy", "site": 6}, up=[0, 2, 7, 8, 10], down=[1, 3, 4, 6, 9]
    ),
    "density_wave_3x4": build_hubbard(
        [3, 4], 2, 0.05, 30, {"quantity": "density", "site": 5}, down=list_sublattice([3, 4], 0)
    ),
    "mean_double_occupancy_3x4": build_hubbard([3, 4], 4, 0.05, 20, {"quantity": "double_occupancy"}),
    "critical_ising_4x5": build_circuit(
        [build_bond_layer([4, 5], Z=-0.04), build_site_layer([4, 5], X=-0.1218)], 50, "0" * 20, ["Z7"]
    ),
    "xxz_4x5": build_circuit([build_bond_layer([4, 5], X=0.05, Y=0.05, Z=0.075)], 20, build_neel_state([4, 5]), ["Z7"]),
    "brickwork_4x5": build_circuit(
        [build_bond_layer([4, 5], X=0.5, Y=0.5, Z=0.25)], 4, build_neel_state([4, 5]), ["Z7"]
    ),
    "kicked_ising_4x5": build_circuit(
        [build_site_layer([4, 5], X=0.5), build_bond_layer([4, 5], Z=-math.pi / 2)], 12, "0" * 20, ["Z7"]
    ),
    "depolarized_ising_2x5": build_circuit(
        [
            build_site_layer([2, 5], X=0.4),
            build_bond_layer([2, 5], Z=0.3),
            build_noise_layer([2, 5], noise="depolarizing", probability=0.01),
        ],
        20,
        "0" * 10,
        ["Z2"],
    ),
    **{f"variational_4x4_{seed}": build_variational([4, 4], "X", 4, 0.8, seed) for seed in range(4)},
}

# These were chosen after the constants were fixed.
HELD_OUT_PROBLEMS = {
    "hole_4x4": build_hubbard([4, 4], 4, 0.05, 12, {"quantity": "density", "site": 5}, up=[0, 2, 7, 8, 10, 13, 15]),
    "stripe_correlation_3x4": build_hubbard(
        [3, 4],
        6,
        0.04,
        25,
        {"quantity": "spin_correlation", "sites": [5, 6]},
        up=[0, 4, 8, 2, 10],
        down=[1, 5, 9, 3, 7],
    ),
    "attractive_mean_2x6": build_hubbard(
        [2, 6], -3, 0.05, 30, {"quantity": "double_occupancy"}, up=[0, 2, 4, 7, 9], down=[0, 2, 4, 7, 11]
    ),
    "large_step_hubbard_3x3": build_hubbard([3, 3], 4, 0.3, 6, {"quantity": "spin", "site": 4}),
    "tilted_ising_mean_3x6": build_circuit(
        [build_bond_layer([3, 6], Z=0.1), build_site_layer([3, 6], X=0.14, Z=0.09)],
        30,
        "+" * 18,
        [f"X{site}" for site in range(18)],
    ),
    "domain_wall_chain_18": build_circuit(
        [build_bond_layer([1, 18], X=0.15, Y=0.15, Z=0.15)], 30, "0" * 9 + "1" * 9, ["Z8"]
    ),
    "floquet_ising_3x6": build_circuit(
        [build_site_layer([3, 6], X=2.7), build_bond_layer([3, 6], Z=0.7), build_site_layer([3, 6], Z=0.3)],
        15,
        "0" * 18,
        ["Z8 Z9"],
    ),
    "damped_xy_3x3": build_circuit(
        [
            build_bond_layer([3, 3], X=0.16, Y=0.12),
            build_site_layer([3, 3], Y=0.1),
            build_noise_layer([3, 3], noise="amplitude_damping", gamma=0.02),
        ],
        25,
        "1" * 4 + "0" * 5,
        ["Z4"],
    ),
    **{f"variational_3x5_{seed}": build_variational([3, 5], "YX", 3, 0.5, seed) for seed in range(10, 13)},
}

PROBLEMS = TUNING_PROBLEMS | HELD_OUT_PROBLEMS
