"""Exact values of Trotterized Hubbard models on open lattices, in the sector of the initial particle numbers."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

BLOCK_WIDTH = 16
THREAD_COUNT = 4


def list_bonds(row_count: int, column_count: int) -> list[tuple[int, int]]:
    """Return the bonds in the order of the Trotter step: even and odd horizontal ones, then the vertical ones."""
    sites = np.arange(row_count * column_count).reshape(row_count, column_count)
    pairs = [(sites[:, start:-1:2], sites[:, start + 1 :: 2]) for start in (0, 1)]
    pairs += [(sites[start:-1:2], sites[start + 1 :: 2]) for start in (0, 1)]
    return [
        bond for first, second in pairs for bond in zip(first.ravel().tolist(), second.ravel().tolist(), strict=True)
    ]


class SpinSector:
    """The configurations of one spin, and the pairs of them that each bond joins."""

    def __init__(self, size: list[int], occupied_sites: list[int]) -> None:
        site_count = size[0] * size[1]
        combinations = itertools.combinations(range(site_count), len(occupied_sites))
        masks = np.sort([sum(1 << site for site in sites) for sites in combinations])
        self.initial_index = int(np.searchsorted(masks, sum(1 << site for site in occupied_sites)))
        self.occupations = ((masks[:, None] >> np.arange(site_count)) & 1).astype(np.float64)
        self.hops = []
        for first, second in list_bonds(*size):
            sources = np.nonzero(self.occupations[:, first] > self.occupations[:, second])[0]
            targets = np.searchsorted(masks, masks[sources] ^ (1 << first) ^ (1 << second))
            signs = (-1.0) ** self.occupations[sources, first + 1 : second].sum(axis=1)
            self.hops.append((sources, targets, signs[:, None]))

    def apply_hopping(self, amplitudes: NDArray[np.complex128], phase: float) -> None:
        """Apply exp(i phase (hopping operator)) for each bond to the first index of `amplitudes`."""

        def rotate_block(start: int) -> None:
            block = np.ascontiguousarray(amplitudes[:, start : start + BLOCK_WIDTH])
            for sources, targets, signs in self.hops:
                first, second, sine = block[sources], block[targets], 1j * np.sin(phase) * signs
                block[sources] = np.cos(phase) * first + sine * second
                block[targets] = np.cos(phase) * second + sine * first
            amplitudes[:, start : start + BLOCK_WIDTH] = block

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(rotate_block, range(0, amplitudes.shape[1], BLOCK_WIDTH)))


def measure_z_term(term: dict[str, Any], probabilities: Any, up: Any, down: Any) -> float:
    qubits = np.zeros(2 * up.shape[1])
    qubits[[int(factor.removeprefix("Z")) for factor in term["pauli"].split()]] = 1
    up_qubits, down_qubits = np.split(qubits, 2)
    return float(term["coefficient"] * (-1) ** (up @ up_qubits) @ probabilities @ (-1) ** (down @ down_qubits))


def measure_quantity(quantity: Any, probabilities: Any, up: Any, down: Any) -> float:
    """`quantity` may be a list of products of Z. `up` and `down` are indexed by [configuration, site]."""
    if isinstance(quantity, list):
        return sum(measure_z_term(term, probabilities, up, down) for term in quantity)
    up_weights, down_weights = probabilities.sum(axis=1), probabilities.sum(axis=0)
    mixed = up.T @ probabilities @ down
    if quantity["quantity"] == "spin_correlation":
        parallel = up.T @ (up_weights[:, None] * up) + down.T @ (down_weights[:, None] * down)
        return float((parallel - mixed - mixed.T)[tuple(quantity["sites"])] / 4)
    site_values = {
        "density": up_weights @ up + down_weights @ down,
        "spin": (up_weights @ up - down_weights @ down) / 2,
        "double_occupancy": np.diag(mixed),
    }[quantity["quantity"]]
    return float(site_values[quantity["site"]] if "site" in quantity else site_values.mean())


def solve_hubbard(job: dict[str, Any]) -> dict[str, list[float]]:
    model = job["model"]
    up, down = (SpinSector(model["size"], model["occupations"][spin]) for spin in ("up", "down"))
    amplitudes = np.zeros((len(up.occupations), len(down.occupations)), dtype=np.complex128)
    amplitudes[up.initial_index, down.initial_index] = 1
    phases = np.exp(-1j * model["interaction"] * model["time_step"] * np.arange(up.occupations.shape[1] + 1))
    potentials = np.broadcast_to(model.get("potentials", 0), up.occupations.shape[1])
    up_phases, down_phases = (np.exp(-1j * model["time_step"] * spin.occupations @ potentials) for spin in (up, down))
    values = []
    for _ in range(model["steps"]):
        up.apply_hopping(amplitudes, model["time_step"])
        down.apply_hopping(amplitudes.T, model["time_step"])
        for row, occupations, up_phase in zip(amplitudes, up.occupations, up_phases, strict=True):
            row *= phases[(down.occupations @ occupations).astype(int)] * up_phase * down_phases
        values.append(measure_quantity(job["observable"], np.abs(amplitudes) ** 2, up.occupations, down.occupations))
    return {"values": values}
