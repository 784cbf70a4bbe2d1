# Bug 415: fixed
"""A few excited spins that exchange with one bath meet their tolerance and are over 3 bars off."""

import itertools
import math

import numpy as np
from job_runner import check_trusted_values, exit_with_verdict, run_job


def list_bonds(center_count, bath_count):
    return [(center, center_count + index) for center in range(center_count) for index in range(bath_count)]


def build_job(center_count, bath_count, angle, repeat):
    bonds = list_bonds(center_count, bath_count)
    gates = [{"pauli": f"{axis}{first} {axis}{second}", "angle": angle} for first, second in bonds for axis in "XY"]
    return {
        "qubits": center_count + bath_count,
        "circuit": {"gates": gates, "repeat": repeat},
        "initial_states": ["1" * center_count + "0" * bath_count],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
    }


def compute_exact_values(center_count, bath_count, angle, repeat):
    """Evolve the state vector in the sector with `center_count` excitations."""
    masks = [1 << qubit for qubit in range(center_count + bath_count)]
    basis = np.array(sorted(map(sum, itertools.combinations(masks, center_count))))
    index_pairs = []
    for first, second in list_bonds(center_count, bath_count):
        mask = masks[first] | masks[second]
        sources = np.flatnonzero(basis & mask == masks[first])
        index_pairs.append((sources, np.searchsorted(basis, basis[sources] ^ mask)))
    state = (basis == basis[0]).astype(complex)
    cosine, sine, values = math.cos(angle), -1j * math.sin(angle), []
    for _ in range(repeat):
        for sources, targets in index_pairs:
            left, right = state[sources], state[targets]
            state[sources], state[targets] = cosine * left + sine * right, cosine * right + sine * left
        values.append(np.abs(state) ** 2 @ (1 - 2 * (basis & 1)))
    return np.array(values)


is_correct = True
for *parameters, tolerance in [
    (6, 13, 0.0024, 30, 0.1),
    (6, 16, 0.0045, 10, 0.03),
    (5, 15, 0.0018, 50, 0.1),
    (8, 8, 0.0129, 10, 0.1),
]:
    job = build_job(*parameters) | {"accuracy": {"tolerance": tolerance, "max_terms": 10000}}
    is_correct &= check_trusted_values(run_job(job), compute_exact_values(*parameters), min_trusted_count=5)
exit_with_verdict(is_correct)
