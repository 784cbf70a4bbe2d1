# Bug 412: fixed
"""Values after three-qubit excitations meet their tolerance and are 5 bars off, with one or several repetitions.

Each occupied qubit decays into each pair of empty ones, as in down-conversion. The reference is a state vector. With
--control, each gate also has a Z factor on an extra qubit in the state 0, which changes no value but makes it a gate on
over 3 qubits.
"""

import itertools
import math

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

SIGNS = {"XXY": 1, "XYX": 1, "YXX": -1, "YYY": 1}
MEASURED_QUBIT = 9


def compute_exact_values(qubit_count, occupied_count, triples, angle, repeat):
    indices = np.arange(1 << qubit_count)
    state = (indices == (1 << occupied_count) - 1).astype(float)
    for _ in range(repeat):
        for triple in triples:
            mask = sum(1 << qubit for qubit in triple)
            sources = indices[indices & mask == 1 << triple[0]]
            first, second = state[sources], state[sources ^ mask]
            state[sources] = math.cos(angle) * first - math.sin(angle) * second
            state[sources ^ mask] = math.cos(angle) * second + math.sin(angle) * first
        yield state**2 @ (1 - 2 * (indices >> MEASURED_QUBIT & 1))


is_correct = True
for qubit_count, occupied_count, angle, repeat, tolerance in ((16, 3, 0.027, 2, 0.01), (16, 8, 0.02, 1, 0.03)):
    pairs = list(itertools.combinations(range(occupied_count, qubit_count), 2))
    triples = [(qubit, *pair) for qubit in range(occupied_count) for pair in pairs]
    suffix = f" Z{qubit_count}" if IS_CONTROL else ""
    gates = [
        {"pauli": " ".join(map("{}{}".format, letters, triple)) + suffix, "angle": sign * angle / 2}
        for triple in triples
        for letters, sign in SIGNS.items()
    ]
    job = {
        "qubits": qubit_count + IS_CONTROL,
        "circuit": {"gates": gates, "repeat": repeat},
        "observable": [{"pauli": f"Z{MEASURED_QUBIT}", "coefficient": 1}],
        "initial_states": [("1" * occupied_count).ljust(qubit_count + IS_CONTROL, "0")],
        "accuracy": {"tolerance": tolerance, "max_terms": 30000},
    }
    exact_values = list(compute_exact_values(qubit_count, occupied_count, triples, angle, repeat))
    is_correct &= check_trusted_values(run_job(job), exact_values)
exit_with_verdict(is_correct)
