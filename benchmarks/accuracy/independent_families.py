"""Problems of 12 to 20 qubits that were written after the error bars were frozen, without reading the estimators.

No constant of an estimator may be fitted to them. `measure_independent` runs them.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import combinations

import numpy as np
from numpy.typing import ArrayLike

from benchmarks.accuracy import independent_solver as solver
from benchmarks.accuracy.independent_solver import State, Terms
from benchmarks.circuits import Json

# Two sites and a coupling factor.
Bond = tuple[int, int, float]


@dataclass(frozen=True)
class Family:
    """`solve` returns the exact values, or with `gradient` the derivatives, with a row for each point and state."""

    job: Json
    solve: Callable[[], ArrayLike]


def sort_bonds(bonds: Sequence[Bond]) -> list[list[Bond]]:
    """Divides `bonds` into layers of disjoint bonds, by first fit."""
    layers: list[list[Bond]] = []
    for bond in bonds:
        layer = next((layer for layer in layers if not any({*bond[:2]} & {*other[:2]} for other in layer)), None)
        if layer is None:
            layers.append([bond])
        else:
            layer.append(bond)
    return layers


def list_chain_bonds(site_count: int, is_periodic: bool = False, distance: int = 1, factor: float = 1) -> list[Bond]:
    bond_count = site_count if is_periodic else site_count - distance
    return [(site, (site + distance) % site_count, factor) for site in range(bond_count)]


def list_ladder_bonds(length: int, rung_factor: float) -> list[Bond]:
    rungs = [(2 * rung, 2 * rung + 1, rung_factor) for rung in range(length)]
    return rungs + list_chain_bonds(2 * length, distance=2)


def list_exchange_terms(bonds: Sequence[Bond], couplings: Sequence[float]) -> Terms:
    return [
        (f"{axis}{first} {axis}{second}", factor * coupling / 4)
        for layer in sort_bonds(bonds)
        for first, second, factor in layer
        for axis, coupling in zip("XYZ", couplings, strict=True)
        if coupling
    ]


def format_hopping_string(first: int, second: int, letters: str) -> str:
    low, high = sorted((first, second))
    return " ".join([f"{letters[0]}{low}", *(f"Z{mode}" for mode in range(low + 1, high)), f"{letters[1]}{high}"])


def list_hopping_terms(bonds: Sequence[Bond], mode_offsets: Sequence[int] = (0,)) -> Terms:
    return [
        (format_hopping_string(first + offset, second + offset, letters), -factor / 2)
        for layer in sort_bonds(bonds)
        for first, second, factor in layer
        for offset in mode_offsets
        for letters in ("XX", "YY")
    ]


def list_field_terms(axis: str, strengths: Sequence[float]) -> Terms:
    return [(f"{axis}{qubit}", strength) for qubit, strength in enumerate(strengths) if strength]


def build_trotter_step(outer_terms: Terms, inner_terms: Terms, time_step: float, order: int) -> Terms:
    outer = [(pauli, 2 * weight * time_step / order) for pauli, weight in outer_terms]
    inner = [(pauli, 2 * weight * time_step) for pauli, weight in inner_terms]
    return outer + inner + (outer[::-1] if order == 2 else [])


def build_circuit_job(qubit_count: int, step: Terms, step_count: int, observable: Terms, states: list[object]) -> Json:
    return {
        "qubits": qubit_count,
        "circuit": {"gates": [{"pauli": pauli, "angle": angle} for pauli, angle in step], "repeat": step_count},
        "observable": [{"pauli": pauli or "I", "coefficient": weight} for pauli, weight in observable],
        "initial_states": states,
    }


def build_family(job: Json, states: Sequence[State], steps: Sequence[Terms], observable: Terms) -> Family:
    return Family(job, lambda: [solver.compute_values(state, steps, observable) for state in states])


def build_circuit_family(step: Terms, step_count: int, observable: Terms, states: Sequence[str]) -> Family:
    job = build_circuit_job(len(states[0]), step, step_count, observable, list(states))
    return build_family(job, [solver.build_product_state(state) for state in states], [step] * step_count, observable)


def build_bond_model(model_type: str, bonds: Sequence[Bond], time_step: float, step_count: int, order: int) -> Json:
    return {
        "type": model_type,
        "sites": 1 + max(max(bond[:2]) for bond in bonds),
        "bonds": [list(bond) for layer in sort_bonds(bonds) for bond in layer],
        "time_step": time_step,
        "steps": step_count,
        "order": order,
    }


def build_hubbard_steps(model: Json, bonds: Sequence[Bond]) -> list[Terms]:
    site_count = model["sites"]
    diagonal = [(f"Z{site} Z{site + site_count}", model["interaction"] / 4) for site in range(site_count)]
    potentials = model.get("potentials", [0] * site_count)
    diagonal += list_field_terms("Z", [-potential / 2 - model["interaction"] / 4 for potential in potentials] * 2)
    step = build_trotter_step(list_hopping_terms(bonds, (0, site_count)), diagonal, model["time_step"], model["order"])
    return [step for _ in range(model["steps"])]


def build_occupied_state(model: Json) -> State:
    occupations = model["occupations"]
    bits = [str(int(site in occupations[spin])) for spin in ("up", "down") for site in range(model["sites"])]
    return solver.build_product_state("".join(bits))


def list_double_occupancy_terms(site: int, site_count: int) -> Terms:
    up, down = f"Z{site}", f"Z{site + site_count}"
    return [("", 0.25), (up, -0.25), (down, -0.25), (f"{up} {down}", 0.25)]


def build_kagome_magnet() -> Family:
    """The Heisenberg antiferromagnet on an 18-site kagome torus, from the up-up-down state."""

    def get_site(row: int, column: int, sublattice: int) -> int:
        return 3 * (3 * (row % 2) + column % 3) + sublattice

    bonds: list[Bond] = []
    for row, column in np.ndindex(2, 3):
        for triangle in (
            [get_site(row, column, sublattice) for sublattice in range(3)],
            [get_site(row, column, 0), get_site(row, column - 1, 1), get_site(row - 1, column, 2)],
        ):
            bonds += [(first, second, 1) for first, second in combinations(triangle, 2)]
    job = {
        "model": build_bond_model("heisenberg", bonds, 0.08, 60, 1),
        "initial_states": ["001" * 6],
        "observable": {"quantity": "spin", "site": 8},
    }
    step = build_trotter_step(list_exchange_terms(bonds, (1, 1, 1)), [], 0.08, 1)
    return build_family(job, [solver.build_product_state("001" * 6)], [step] * 60, [("Z8", 0.5)])


def build_sawtooth_hubbard() -> Family:
    """Weakly interacting fermions spread from one end of a sawtooth chain with a flat band."""
    bonds = list_chain_bonds(9, factor=2**0.5) + list_chain_bonds(9, distance=2)[::2]
    model = build_bond_model("hubbard", bonds, 0.05, 100, 1)
    model |= {"interaction": 1, "occupations": {"up": [0, 1, 2, 4], "down": [0, 1, 3]}}
    job = {"model": model, "observable": {"quantity": "density", "site": 4}}
    observable = [("", 1.0), ("Z4", -0.5), ("Z13", -0.5)]
    return build_family(job, [build_occupied_state(model)], build_hubbard_steps(model, bonds), observable)


def build_ionic_hubbard() -> Family:
    """Doublons on a strongly interacting ring, near the resonance of U and the staggered potential."""
    bonds = list_chain_bonds(8, is_periodic=True)
    model = build_bond_model("hubbard", bonds, 0.025, 160, 2)
    model |= {"interaction": 10, "potentials": [-4, 4] * 4, "occupations": {"up": [0, 2, 4, 6], "down": [0, 2, 4, 6]}}
    job = {"model": model, "observable": {"quantity": "double_occupancy", "site": 2}}
    observable = list_double_occupancy_terms(2, 8)
    return build_family(job, [build_occupied_state(model)], build_hubbard_steps(model, bonds), observable)


def build_fermi_sea_quench() -> Family:
    """An interaction quench from the Fermi sea of a zigzag ladder."""
    bonds = list_chain_bonds(7) + list_chain_bonds(7, distance=2, factor=0.6)
    model = build_bond_model("hubbard", bonds, 0.06, 60, 2)
    model |= {"interaction": 3, "occupations": {"fermi_sea": {"up": 3, "down": 3}}}
    hopping = np.zeros((7, 7))
    for first, second, factor in bonds:
        hopping[first, second] = hopping[second, first] = -factor
    orbitals = np.linalg.eigh(hopping)[1][:, :3].T
    state = solver.build_slater_state(np.kron(np.eye(2), orbitals).astype(np.float64))
    job = {"model": model, "observable": {"quantity": "double_occupancy", "site": 3}}
    return build_family(job, [state], build_hubbard_steps(model, bonds), list_double_occupancy_terms(3, 7))


def build_kitaev_honeycomb() -> Family:
    """A bond of the Kitaev model on a 16-site torus, in a [111] field."""
    terms: Terms = []
    for axis, (row_shift, column_shift) in zip("XYZ", ((0, 0), (0, 1), (1, 0)), strict=True):
        for row, column in np.ndindex(2, 4):
            neighbor = 2 * (4 * ((row + row_shift) % 2) + (column + column_shift) % 4) + 1
            terms.append((f"{axis}{2 * (4 * row + column)} {axis}{neighbor}", -1.0))
    terms += [term for axis in "XYZ" for term in list_field_terms(axis, [0.15] * 16)]
    return build_circuit_family(build_trotter_step(terms, [], 0.04, 1), 80, [("X0 X1", 1)], ["+" * 16, "0" * 16])


def build_quasiperiodic_chain() -> Family:
    """The imbalance of interacting spinless fermions in an Aubry-Andre potential, up to the time 20."""
    bonds = list_chain_bonds(16)
    potentials = [1.5 * float(np.cos(np.pi * (5**0.5 - 1) * site + 0.7)) for site in range(16)]
    diagonal = list_exchange_terms(bonds, (0, 0, 1)) + list_field_terms("Z", potentials)
    step = build_trotter_step(list_hopping_terms(bonds), diagonal, 0.1, 2)
    return build_circuit_family(step, 200, list_field_terms("Z", [1 / 16, -1 / 16] * 8), ["01" * 8])


def list_schwinger_terms(site_count: int, mass: float, coupling: float) -> Terms:
    """The mass and the electric energy of staggered fermions, with the gauge field eliminated."""
    pairs = combinations(range(site_count - 1), 2)
    terms = [(f"Z{first} Z{second}", coupling * (site_count - 1 - second) / 2) for first, second in pairs]
    fields = [
        mass * (-1) ** site / 2 + coupling / 2 * sum(link % 2 == 0 for link in range(site, site_count - 1))
        for site in range(site_count)
    ]
    return terms + list_field_terms("Z", fields)


def build_schwinger_model() -> Family:
    """Pair creation from the bare vacuum of lattice QED."""
    step = build_trotter_step(list_hopping_terms(list_chain_bonds(14)), list_schwinger_terms(14, 0.5, 0.4), 0.05, 2)
    return build_circuit_family(step, 100, [("", 0.5), ("Z6", 0.25), ("Z7", -0.25)], ["10" * 7])


def build_shastry_sutherland() -> Family:
    """Columnar singlets melt on a 4x4 Shastry-Sutherland torus."""
    bonds: list[Bond] = [(site, site // 4 * 4 + (site + 1) % 4, 0.7) for site in range(16)]
    bonds += list_chain_bonds(16, is_periodic=True, distance=4, factor=0.7)
    bonds += [(0, 5, 1), (2, 7, 1), (8, 13, 1), (10, 15, 1), (6, 9, 1), (4, 11, 1), (14, 1, 1), (12, 3, 1)]
    pairs = [(site, site + 1) for site in range(0, 16, 2)]
    job = {
        "model": build_bond_model("heisenberg", bonds, 0.1, 60, 1),
        "initial_states": [{"singlets": pairs}],
        "observable": {"quantity": "spin_correlation", "sites": [4, 5]},
    }
    step = build_trotter_step(list_exchange_terms(bonds, (1, 1, 1)), [], 0.1, 1)
    return build_family(job, [solver.build_singlet_state(16, pairs)], [step] * 60, [("Z4 Z5", 0.25)])


def build_kondo_lattice() -> Family:
    """Five local moments, the qubits 10 to 14, couple to a conduction chain."""
    exchange: Terms = []
    for site in range(5):
        for letters, axis, sign in (("XX", "X", 1), ("YY", "X", 1), ("XY", "Y", 1), ("YX", "Y", -1)):
            exchange.append((f"{format_hopping_string(site, site + 5, letters)} {axis}{site + 10}", sign * 1.5 / 8))
    for site in range(5):
        exchange += [(f"Z{site} Z{site + 10}", -1.5 / 8), (f"Z{site + 5} Z{site + 10}", 1.5 / 8)]
    step = build_trotter_step(list_hopping_terms(list_chain_bonds(5), (0, 5)), exchange, 0.06, 1)
    return build_circuit_family(step, 120, [("Z12", 0.5)], ["10101" + "01010" + "10101", "11000" + "11000" + "00000"])


def build_chiral_ladder() -> Family:
    """A canted state precesses on a ferromagnetic ladder with Dzyaloshinskii-Moriya couplings."""
    terms = list_exchange_terms(list_ladder_bonds(8, 0.6), (-1, -1, -1.2))
    for layer in sort_bonds(list_chain_bonds(16, distance=2)):
        for first, second, _ in layer:
            terms += [(f"Z{first} X{second}", 0.1), (f"X{first} Z{second}", -0.1)]
    step = build_trotter_step(terms, list_field_terms("Z", [-0.2] * 16), 0.12, 1)
    angles = [(0.9, 0.3 * (site // 2)) for site in range(16)]
    bloch = [[np.sin(polar) * np.cos(phase), np.sin(polar) * np.sin(phase), np.cos(polar)] for polar, phase in angles]
    amplitudes = [(np.cos(polar / 2), np.exp(1j * phase) * np.sin(polar / 2)) for polar, phase in angles]
    job = build_circuit_job(16, step, 120, [("X8", 0.5)], [{"bloch": bloch}])
    return build_family(job, [solver.build_product_state(amplitudes)], [step] * 120, [("X8", 0.5)])


def build_frustrated_ising() -> Family:
    """Domain walls in a 20-site axial next-nearest-neighbor Ising ring."""
    bonds = list_chain_bonds(20, is_periodic=True) + list_chain_bonds(20, is_periodic=True, distance=2, factor=-0.35)
    job = {
        "model": build_bond_model("ising", bonds, 0.07, 90, 2) | {"field": 0.6},
        "initial_states": ["0" * 20],
        "observable": {"quantity": "spin", "site": 0},
    }
    step = build_trotter_step(list_field_terms("X", [-0.6] * 20), list_exchange_terms(bonds, (0, 0, -4)), 0.07, 2)
    return build_family(job, [solver.build_product_state("0" * 20)], [step] * 90, [("Z0", 0.5)])


def build_flux_ladder() -> Family:
    """The rung current of hard-core bosons on a ladder with a flux of 2 pi / 3 through each plaquette."""
    terms = list_exchange_terms(list_chain_bonds(16, distance=2), (-2, -2, 0))
    rung_terms = []
    for rung in range(8):
        cosine, sine = float(np.cos(2 * np.pi * rung / 3)), float(np.sin(2 * np.pi * rung / 3))
        for letters, weight in (("XX", cosine), ("YY", cosine), ("XY", sine), ("YX", -sine)):
            rung_terms.append((format_hopping_string(2 * rung, 2 * rung + 1, letters), -weight / 2))
    step = build_trotter_step(terms, rung_terms, 0.03, 1)
    return build_circuit_family(step, 120, [("X6 Y7", 0.5), ("Y6 X7", -0.5)], ["0000101111010000"])


def build_time_crystal() -> Family:
    """Imperfect pi pulses on a disordered ring with a weak flip-flop coupling."""
    generator = np.random.default_rng(1)
    bonds = list_chain_bonds(16, is_periodic=True)
    step = list_field_terms("X", [0.88 * np.pi] * 16)
    step += [(f"Z{first} Z{second}", generator.uniform(0.8, 2.3)) for first, second, _ in bonds]
    step += list_field_terms("Z", generator.uniform(-np.pi, np.pi, 16).tolist())
    step += list_exchange_terms(bonds, (0.3, 0.3, 0))
    return build_circuit_family(step, 60, [("Z7", 1)], ["0" * 16, "0110100110010110"])


def build_fsim_ladder() -> Family:
    """Magnetization transfer between two domains, by large-angle fSim gates on a ladder."""
    step = list_exchange_terms(list_ladder_bonds(8, 0.5), (2.4, 2.4, 1.4))
    return build_circuit_family(step, 20, [("Z6", 0.5), ("Z7", 0.5)], ["1" * 8 + "0" * 8, "0110" * 4])


def build_anisotropy_ramp() -> Family:
    """The anisotropy of an XXZ ring falls through its critical point."""
    bonds = list_chain_bonds(14, is_periodic=True)
    anisotropies = np.linspace(3, 0, 40).tolist()
    model = build_bond_model("heisenberg", bonds, 0.2, 40, 1)
    model |= {"coupling": [1, 1, {"values": anisotropies}], "output_steps": [10, 20, 30, 40]}
    job = {"model": model, "initial_states": ["01" * 7], "observable": {"quantity": "spin", "site": 6}}
    steps = [build_trotter_step(list_exchange_terms(bonds, (1, 1, value)), [], 0.2, 1) for value in anisotropies]
    state = solver.build_product_state("01" * 7)
    return Family(job, lambda: [[value] for value in solver.compute_values(state, steps, [("Z6", 0.5)])[9::10]])


def build_driven_ising_chain() -> Family:
    """A domain wall on an Ising chain, in an oscillating transverse field."""
    bonds = list_chain_bonds(16)
    fields = (0.5 + 0.8 * np.sin(0.25 * np.arange(0.5, 60))).tolist()
    model = build_bond_model("ising", bonds, 0.1, 60, 2)
    model |= {"field": [{"values": fields}, 0, 0.3], "output_steps": list(range(5, 61, 5))}
    job = {"model": model, "initial_states": ["0" * 8 + "1" * 8], "observable": {"quantity": "spin", "site": 7}}
    diagonal = list_exchange_terms(bonds, (0, 0, -4)) + list_field_terms("Z", [-0.3] * 16)
    steps = [build_trotter_step(list_field_terms("X", [-field] * 16), diagonal, 0.1, 2) for field in fields]
    state = solver.build_product_state("0" * 8 + "1" * 8)
    return Family(job, lambda: [[value] for value in solver.compute_values(state, steps, [("Z7", 0.5)])[4::5]])


def build_noisy_family(step: Terms, state: str, observable: Terms, dephasing: float, damping: float) -> Family:
    job = build_circuit_job(len(state), step, 50, observable, [state])
    for qubit in range(len(state)):
        job["circuit"]["gates"].append({"noise": "pauli", "errors": [{"pauli": f"Z{qubit}", "probability": dephasing}]})
        if damping:
            job["circuit"]["gates"].append({"noise": "amplitude_damping", "qubits": [qubit], "gamma": damping})
    return Family(job, lambda: [solver.compute_noisy_values(state, step, 50, observable, dephasing, damping)])


def build_dephased_stark_chain() -> Family:
    """Bloch oscillations of interacting particles with dephasing."""
    exchange = list_exchange_terms(list_chain_bonds(12), (2, 2, 1.5))
    step = build_trotter_step(exchange, list_field_terms("Z", [0.4 * site for site in range(12)]), 0.15, 1)
    return build_noisy_family(step, "110011001100", [("Z5", 1)], dephasing=0.01, damping=0)


def build_lossy_ladder() -> Family:
    """Four hard-core bosons spread on a ladder with loss."""
    step = build_trotter_step(list_exchange_terms(list_ladder_bonds(6, 1), (2, 2, 0)), [], 0.12, 1)
    return build_noisy_family(step, "001011010000", [("", 0.5), ("Z4", -0.5)], dephasing=0.002, damping=0.015)


def build_gradient_family(
    generators: Sequence[tuple[int, Terms]], observable: Terms, state: str, points: ArrayLike
) -> Family:
    """Each of `generators` is a parameter index and the rotations that it scales."""
    gates = [
        {"pauli": pauli, "parameter": f"p{index:02}", "scale": scale}
        for index, terms in generators
        for pauli, scale in terms
    ]
    parameter_points = np.asarray(points)
    job = build_circuit_job(len(state), [], 1, observable, [state]) | {"circuit": {"gates": gates}, "gradient": True}
    job["parameters"] = [{f"p{index:02}": value for index, value in enumerate(point)} for point in parameter_points]

    def compute_value(point: Sequence[float]) -> float:
        rotations = [(pauli, scale * point[index]) for index, terms in generators for pauli, scale in terms]
        return solver.compute_values(solver.build_product_state(state), [rotations], observable)[0]

    shifts = 1e-5 * np.eye(parameter_points.shape[1])
    return Family(
        job,
        lambda: [
            [(compute_value(point + shift) - compute_value(point - shift)) / 2e-5 for shift in shifts]
            for point in parameter_points
        ],
    )


def build_schwinger_ansatz() -> Family:
    """The gradient of the energy density of lattice QED, in a Hamiltonian variational ansatz."""
    hopping_layers = [list_hopping_terms(layer) for layer in sort_bonds(list_chain_bonds(12))]
    diagonal = list_schwinger_terms(12, 0.5, 0.4)
    observable = [(pauli, weight / 12) for terms in (*hopping_layers, diagonal) for pauli, weight in terms]
    points = np.random.default_rng(2).uniform(-0.9, 0.9, (3, 12))
    return build_gradient_family(list(enumerate([*hopping_layers, diagonal] * 4)), observable, "10" * 6, points)


def build_coupling_fit() -> Family:
    """The derivatives of a quench on a zigzag chain by its four couplings, as in Hamiltonian learning."""
    generators = [
        list_exchange_terms(list_chain_bonds(14), (0.4, 0.4, 0)),
        list_exchange_terms(list_chain_bonds(14), (0, 0, 0.4)),
        list_exchange_terms(list_chain_bonds(14, distance=2), (0.4, 0.4, 0.4)),
        list_field_terms("X", [0.2] * 14),
    ]
    points = [[1, 0.5, 0.2, 0.3], [0.6, 1.4, 0.1, 0.8], [1, 1, 0.5, 0.1]]
    return build_gradient_family(list(enumerate(generators)) * 12, [("Z6", 0.5)], "00101101001011", points)


def build_pulse_control() -> Family:
    """The derivatives of a spin on an Ising ring with a longitudinal field, by the amplitudes of eight pulses."""
    drift = list_exchange_terms(list_chain_bonds(14, is_periodic=True), (0, 0, 1)) + list_field_terms("Z", [0.15] * 14)
    pulse = list_field_terms("X", [0.4] * 14)
    generators = [generator for index in range(8) for generator in ((index, pulse), (8, drift))]
    points = np.random.default_rng(3).uniform(0.2, 1.8, (4, 9))
    return build_gradient_family(generators, [("Z6", 1)], "0" * 14, points)


def build_ladder_correlator() -> Family:
    """The two-time spin correlator of a Heisenberg ladder with rung singlets."""
    bonds = list_ladder_bonds(7, 1.5)
    pairs = [(site, site + 1) for site in range(0, 14, 2)]
    probes = [2, 4, 6, 7, 9]
    job = {
        "model": build_bond_model("heisenberg", bonds, 0.12, 40, 1),
        "initial_states": [{"singlets": pairs}],
        "observables": [{"correlator": "spin", "source": 6, "probes": probes}],
    }
    state = solver.build_singlet_state(14, pairs)
    probe_states = [solver.apply_pauli(state, f"Z{probe}", 0.5) for probe in probes]
    step = build_trotter_step(list_exchange_terms(bonds, (1, 1, 1)), [], 0.12, 1)
    return Family(job, lambda: solver.compute_correlators(state, probe_states, [step] * 40, [("Z6", 0.5)]))


def build_green_function() -> Family:
    """The greater Green's function of a doped Hubbard ring."""

    def list_ladder_terms(mode: int, sign: int) -> list[tuple[str, complex]]:
        string = "".join(f"Z{lower} " for lower in range(mode))
        return [(f"{string}X{mode}", 0.5), (f"{string}Y{mode}", sign * 0.5j)]

    bonds = list_chain_bonds(7, is_periodic=True)
    model = build_bond_model("hubbard", bonds, 0.08, 40, 2)
    model |= {"interaction": 3, "occupations": {"up": [0, 2, 5], "down": [1, 3, 6]}}
    probes = [1, 3, 4, 6]
    job = {"model": model, "observables": [{"correlator": "green", "source": 3, "probes": probes}]}
    state = build_occupied_state(model)
    probe_states = [np.add(*(solver.apply_pauli(state, *term) for term in list_ladder_terms(p, -1))) for p in probes]
    steps = build_hubbard_steps(model, bonds)
    return Family(job, lambda: solver.compute_correlators(state, probe_states, steps, list_ladder_terms(3, 1)))


FAMILIES = {
    builder.__name__.removeprefix("build_"): builder
    for builder in (
        build_kagome_magnet,
        build_sawtooth_hubbard,
        build_ionic_hubbard,
        build_fermi_sea_quench,
        build_kitaev_honeycomb,
        build_quasiperiodic_chain,
        build_schwinger_model,
        build_shastry_sutherland,
        build_kondo_lattice,
        build_chiral_ladder,
        build_frustrated_ising,
        build_flux_ladder,
        build_time_crystal,
        build_fsim_ladder,
        build_anisotropy_ramp,
        build_driven_ising_chain,
        build_dephased_stark_chain,
        build_lossy_ladder,
        build_schwinger_ansatz,
        build_coupling_fit,
        build_pulse_control,
        build_ladder_correlator,
        build_green_function,
    )
}
