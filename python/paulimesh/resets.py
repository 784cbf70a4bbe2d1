"""Resets among the gate entries of a job."""

from collections.abc import Mapping, Sequence
from typing import Any

from paulimesh.observables import list_pauli_qubits


class ResetEntry(dict[str, Any]):
    """A circuit's reset, which is complete amplitude damping."""

    def __init__(self, qubit: int) -> None:
        super().__init__(noise="amplitude_damping", qubits=[qubit], gamma=1)


def list_entry_qubits(entry: Mapping[str, Any]) -> list[int]:
    parts = entry.get("sequence") or entry.get("errors") or [entry]
    return [qubit for part in parts for qubit in [*part.get("qubits", []), *list_pauli_qubits(part.get("pauli", ""))]]


def split_initial_resets(entries: Sequence[Mapping[str, Any]]) -> tuple[list[ResetEntry], list[Mapping[str, Any]]]:
    """Return the resets that precede all other entries on their qubit, and the remaining entries."""
    end = max((index + 1 for index, entry in enumerate(entries) if isinstance(entry, ResetEntry)), default=0)
    resets: list[ResetEntry] = []
    others: list[Mapping[str, Any]] = []
    used_qubits: set[int] = set()
    follows_program = False
    for entry in entries[:end]:
        if isinstance(entry, ResetEntry) and not follows_program and used_qubits.isdisjoint(entry["qubits"]):
            resets.append(entry)
        else:
            others.append(entry)
            used_qubits.update(list_entry_qubits(entry))
            follows_program |= "qasm_source" in entry
    return resets, [*others, *entries[end:]]
