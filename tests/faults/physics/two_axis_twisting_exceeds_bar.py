# Bug 413: fixed
"""Trusted values of two-axis twisting on 19 spins exceed their bars, by up to 2.9 times.

Each repetition has exp(-i angle (XY + YX) / 2) on all pairs. The reference is a state vector. With --control, there are
20 spins, so each is a hub.
"""

import itertools
import math

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

QUBIT_COUNT = 20 if IS_CONTROL else 19
PAIRS = list(itertools.combinations(range(QUBIT_COUNT), 2))


def compute_exact_values(angle, repeat, measured_qubits):
    state = np.zeros((2,) * QUBIT_COUNT)
    state.flat[0] = 1
    signs = math.prod(1 - 2 * np.indices(state.shape, sparse=True)[qubit] for qubit in measured_qubits)
    cosine, sine = math.cos(angle), math.sin(angle)
    for _ in range(repeat):
        for pair in PAIRS:
            view = np.moveaxis(state, pair, (0, 1))
            view[0, 0], view[1, 1] = cosine * view[0, 0] - sine * view[1, 1], cosine * view[1, 1] + sine * view[0, 0]
        yield np.sum(state**2 * signs)


is_correct = True
for angle, repeat, measured_qubits, tolerance in ((0.0086, 10, [9], 0.1), (0.0065, 6, [0, 1], 0.03)):
    gates = [{"pauli": text, "angle": angle} for i, j in PAIRS for text in (f"X{i} Y{j}", f"Y{i} X{j}")]
    job = {
        "qubits": QUBIT_COUNT,
        "circuit": {"gates": gates, "repeat": repeat},
        "observable": [{"pauli": " ".join(f"Z{qubit}" for qubit in measured_qubits), "coefficient": 1}],
        "initial_states": ["0" * QUBIT_COUNT],
        "accuracy": {"tolerance": tolerance, "max_terms": 30000},
    }
    exact_values = list(compute_exact_values(angle, repeat, measured_qubits))
    is_correct &= check_trusted_values(run_job(job), exact_values)
exit_with_verdict(is_correct)
