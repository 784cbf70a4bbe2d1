"""Moves the start of a circuit that is applied once into its initial state."""

from collections.abc import Mapping, Sequence
from typing import Any

from paulimesh.resets import list_entry_qubits, split_initial_resets

STATES = "01+-rl"
# The image of each of STATES under a gate.
STATE_IMAGES = {"x": "10+-lr", "y": "10-+rl", "z": "01-+lr", "h": "+-01lr", "s": "01rl-+", "sdg": "01lr+-"}


def fold_initial_gates(entries: Sequence[Mapping[str, Any]], qubit_count: int) -> tuple[str, list[Mapping[str, Any]]]:
    """Return a product state and entries that equal `entries` applied to all zeros.

    The leading resets and single-qubit Clifford gates of each qubit become part of the state. As gates, they would
    hide the symmetries of the remaining circuit from the compiler.
    """
    _, gates = split_initial_resets(entries)
    state = ["0"] * qubit_count
    used_qubits: set[int] = set()
    remaining: list[Mapping[str, Any]] = []
    for index, gate in enumerate(gates):
        if len(used_qubits) == qubit_count:
            return "".join(state), remaining + gates[index:]
        qubits = list_entry_qubits(gate)
        if gate.get("gate") in STATE_IMAGES and qubits[0] not in used_qubits:
            state[qubits[0]] = STATE_IMAGES[gate["gate"]][STATES.index(state[qubits[0]])]
        else:
            used_qubits.update(qubits)
            remaining.append(gate)
    return "".join(state), remaining
