"""UCC doubles circuits on four electrons, and their state-vector reference."""

import itertools
import math

import numpy as np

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


def compute_exact_value(gates, qubit_count, measured_qubits):
    """Return the product of Z on `measured_qubits` after `gates` act on the Hartree-Fock state."""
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
    return float(np.abs(state) ** 2 @ math.prod(1 - 2 * (indices >> qubit & 1) for qubit in measured_qubits))
