"""Exact values for `independent_families`, by dense linear algebra.

This solver shares no code with the product or with the references that calibrated the error bars. Qubit k is bit k of
a basis index, and axis -1 - k of a state tensor.
"""

from collections.abc import Sequence
from functools import cache, reduce
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

State = NDArray[np.complex128]
# Pauli strings with real weights: the terms of an operator, or rotations exp(-i weight P / 2) in circuit order.
Terms = list[tuple[str, float]]

QUBIT_STATES = {"0": (1, 0), "1": (0, 1), "+": (1, 1), "-": (1, -1), "r": (1, 1j), "l": (1, -1j)}


@cache
def compile_pauli(pauli: str, qubit_count: int) -> tuple[tuple[int, ...], NDArray[np.int8], complex]:
    """Returns the flipped axes, the sign of each output amplitude, and the global phase."""
    flipped_axes = []
    signs = np.ones((1,) * qubit_count, dtype=np.int8)
    phase = 1 + 0j
    for factor in pauli.split():
        letter, qubit = factor[0], int(factor[1:])
        if letter in "XY":
            flipped_axes.append(-1 - qubit)
        if letter in "YZ":
            signs = signs * np.array([1, -1], dtype=np.int8).reshape((2,) + (1,) * qubit)
        if letter == "Y":
            phase *= -1j
    return tuple(flipped_axes), signs, phase


def apply_pauli(state: State, pauli: str, weight: complex = 1) -> State:
    """Returns `weight` times `pauli` on the last axis of `state`."""
    qubit_count = state.shape[-1].bit_length() - 1
    flipped_axes, signs, phase = compile_pauli(pauli, qubit_count)
    tensor = np.flip(state.reshape(state.shape[:-1] + (2,) * qubit_count), flipped_axes)
    product: State = tensor * (signs * (phase * weight))
    return product.reshape(state.shape)


def apply_operator(state: State, terms: Terms) -> State:
    return reduce(np.add, (apply_pauli(state, pauli, weight) for pauli, weight in terms))


def apply_rotations(state: State, rotations: Terms) -> State:
    state = state.copy()
    for pauli, angle in rotations:
        branch = apply_pauli(state, pauli, -1j * np.sin(angle / 2))
        state *= np.cos(angle / 2)
        state += branch
    return state


def compute_expectation(state: State, terms: Terms) -> float:
    return float(np.vdot(state, apply_operator(state, terms)).real)


def build_product_state(qubit_states: str | Sequence[Sequence[complex]]) -> State:
    amplitudes = [QUBIT_STATES[symbol] for symbol in qubit_states] if isinstance(qubit_states, str) else qubit_states
    state = np.ones(1, dtype=np.complex128)
    for qubit_amplitudes in amplitudes:
        state = np.outer(np.array(qubit_amplitudes), state).ravel()
    state /= np.linalg.norm(state)
    return state


def build_singlet_state(qubit_count: int, pairs: Sequence[tuple[int, int]]) -> State:
    state = build_product_state("0" * qubit_count)
    for first, second in pairs:
        state = apply_operator(state, [(f"X{first}", 0.5**0.5), (f"X{second}", -(0.5**0.5))])
    return state


def build_slater_state(orbitals: NDArray[np.float64]) -> State:
    """`orbitals` has one orthonormal row for each particle."""
    particle_count, mode_count = orbitals.shape
    state = np.zeros(2**mode_count, dtype=np.complex128)
    for modes in combinations(range(mode_count), particle_count):
        state[sum(1 << mode for mode in modes)] = np.linalg.det(orbitals[:, modes])
    return state


def compute_values(state: State, steps: Sequence[Terms], observable: Terms) -> list[float]:
    values = []
    for rotations in steps:
        state = apply_rotations(state, rotations)
        values.append(compute_expectation(state, observable))
    return values


def compute_correlators(
    state: State, probe_states: Sequence[State], steps: Sequence[Terms], source: Sequence[tuple[str, complex]]
) -> NDArray[np.complex128]:
    """Returns <state| source(t) |probe_state> as [probe, step]."""
    states = np.array([state, *probe_states])
    columns = []
    for rotations in steps:
        states = apply_rotations(states, rotations)
        columns.append(sum(apply_pauli(states[1:], pauli, weight) @ states[0].conj() for pauli, weight in source))
    return np.array(columns).T


def compute_noisy_values(
    occupations: str, rotations: Terms, step_count: int, observable: Terms, dephasing: float, damping: float
) -> list[float]:
    """Each step is `rotations`, then on every qubit Z with probability `dephasing` and amplitude damping.

    `rotations` must conserve the particle number, since the density matrix has only the reachable numbers.
    """
    qubit_count, particle_count = len(occupations), occupations.count("1")
    counts = np.bitwise_count(np.arange(2**qubit_count))
    basis = np.flatnonzero(counts <= particle_count if damping else counts == particle_count)
    basis_states = np.equal.outer(basis, np.arange(2**qubit_count)).astype(np.complex128)
    unitary = np.array([apply_rotations(state, rotations)[basis] for state in basis_states]).T
    transposed_observable = apply_operator(basis_states, observable)[:, basis]
    state = build_product_state(occupations)[basis]
    density = np.outer(state, state.conj())
    coherences = (1 - 2 * dephasing) ** np.bitwise_count(np.bitwise_xor.outer(basis, basis))
    values = []
    for _ in range(step_count):
        density = unitary @ density @ unitary.conj().T * coherences
        for qubit in range(qubit_count if damping else 0):
            is_occupied = basis >> qubit & 1 == 1
            targets = np.searchsorted(basis, basis[is_occupied] ^ 1 << qubit)
            decayed = damping * density[np.ix_(is_occupied, is_occupied)]
            amplitudes = np.where(is_occupied, np.sqrt(1 - damping), 1)
            density *= np.outer(amplitudes, amplitudes)
            density[np.ix_(targets, targets)] += decayed
        values.append(float(np.sum(density * transposed_observable).real))
    return values
