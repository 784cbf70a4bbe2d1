# Bug 331: fixed
"""An occupation after a unitary coupled-cluster (UCC doubles) circuit meets its tolerance and is several bars off.

All spin-conserving double excitations of four electrons act on the Hartree-Fock state, each as its eight Jordan-Wigner
rotations. There is no gradient, hub or limit. The reference is a state vector. With --control the amplitude is 0.
"""

import itertools
import math

import numpy as np
from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

OCCUPIED_COUNT = 4
SIGNS = {"XXXY": 1, "XXYX": 1, "XYXX": -1, "YXXX": -1, "YYYX": -1, "YYXY": -1, "YXYY": 1, "XYYY": 1}


def list_gates(qubit_count, amplitude):
    for i, j in itertools.combinations(range(OCCUPIED_COUNT), 2):
        for a, b in itertools.combinations(range(OCCUPIED_COUNT, qubit_count), 2):
            if i % 2 + j % 2 != a % 2 + b % 2:
                continue
            parity_factors = [f"Z{qubit}" for qubit in (*range(i + 1, j), *range(a + 1, b))]
            for letters, sign in SIGNS.items():
                factors = [f"{letter}{qubit}" for letter, qubit in zip(letters, (i, j, a, b), strict=True)]
                yield {"pauli": " ".join(factors + parity_factors), "angle": sign * amplitude / 4}


def compute_exact_value(gates, qubit_count):
    indices = np.arange(1 << qubit_count)
    state = (indices == (1 << OCCUPIED_COUNT) - 1).astype(complex)
    for gate in gates:
        product = state
        for factor in gate["pauli"].split():
            qubit = int(factor[1:])
            if factor[0] != "Z":
                product = product[indices ^ 1 << qubit]
            if factor[0] != "X":
                product = product * (1 - 2 * (indices >> qubit & 1)) * (-1j if factor[0] == "Y" else 1)
        state = math.cos(gate["angle"] / 2) * state - 1j * math.sin(gate["angle"] / 2) * product
    return float(np.abs(state) ** 2 @ (1 - 2 * (indices & 1)))


is_correct = True
for qubit_count, amplitude, tolerance in ((10, 0.055, 1e-3), (12, 0.045, 1e-3)):
    gates = list(list_gates(qubit_count, 0 if IS_CONTROL else amplitude))
    job = {
        "qubits": qubit_count,
        "circuit": {"gates": gates},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": [("1" * OCCUPIED_COUNT).ljust(qubit_count, "0")],
        "accuracy": {"tolerance": tolerance},
    }
    is_correct &= check_trusted_values(run_job(job), [compute_exact_value(gates, qubit_count)], min_trusted_count=1)
exit_with_verdict(is_correct)
