"""Lattices, Pauli strings and gates from which the workloads are built."""

from collections.abc import Iterable, Sequence
from itertools import pairwise, product
from typing import Any

Json = dict[str, Any]
Bond = tuple[int, int]


def list_bonds(size: int, row_step: int, column_step: int, parity: int | None = None) -> list[Bond]:
    """Return the bonds in one direction of an open square lattice; `parity` selects every other column or row."""
    bonds = []
    for row, column in product(range(size), repeat=2):
        is_inside = row + row_step < size and 0 <= column + column_step < size
        if is_inside and parity in (None, (row if row_step else column) % 2):
            bonds.append((row * size + column, (row + row_step) * size + column + column_step))
    return bonds


def list_matchings(size: int) -> list[list[Bond]]:
    """Return four sets of disjoint bonds that cover the square lattice, the horizontal ones first."""
    return [list_bonds(size, *direction, parity) for direction in ((0, 1), (1, 0)) for parity in (0, 1)]


def list_square_bonds(size: int) -> list[Bond]:
    """Return all nearest-neighbor bonds, site by site."""
    return sorted(list_bonds(size, 0, 1) + list_bonds(size, 1, 0))


def format_neel_state(size: int, even_digit: int = 1) -> str:
    return "".join(str((even_digit + row + column) % 2) for row, column in product(range(size), repeat=2))


def format_pauli(letters: str, qubits: Iterable[int]) -> str:
    return " ".join(letter + str(qubit) for letter, qubit in zip(letters, qubits, strict=True))


def make_rotation(letters: str, qubits: Iterable[int], angle: float) -> Json:
    return {"pauli": format_pauli(letters, qubits), "angle": angle}


def make_hopping_gates(bond: Bond, angle: float) -> list[Json]:
    """Return the two Jordan-Wigner rotations of a hopping term between the qubits of `bond`."""
    qubits = range(min(bond), max(bond) + 1)
    return [make_rotation(end + "Z" * (len(qubits) - 2) + end, qubits, angle) for end in "XY"]


def compile_rotation(rotation: Json) -> list[Json]:
    """Return basis changes, a CNOT ladder and a Z rotation that are equivalent to `rotation`."""
    factors = [(factor[0], int(factor[1:])) for factor in rotation["pauli"].split()]
    basis_gates = {"X": ["h"], "Y": ["sdg", "h"], "Z": []}
    prefix: list[Json] = [
        {"gate": name, "qubits": [qubit]} for letter, qubit in factors for name in basis_gates[letter]
    ]
    prefix += [{"gate": "cx", "qubits": [control, target]} for (_, control), (_, target) in pairwise(factors)]
    suffix = [{**gate, "gate": "s"} if gate["gate"] == "sdg" else gate for gate in reversed(prefix)]
    return [*prefix, make_rotation("Z", [factors[-1][1]], rotation["angle"]), *suffix]


def make_job(layers: Sequence[Sequence[Json]], repeat: int, observable: str | list[Json], state: str) -> Json:
    """Return a job without its truncation. `observable` is one Pauli string or a list of terms."""
    return {
        "qubits": len(state),
        "circuit": {"layers": layers} | ({"repeat": repeat} if repeat > 1 else {}),
        "observable": [{"pauli": observable, "coefficient": 1.0}] if isinstance(observable, str) else observable,
        "initial_states": [state],
    }
