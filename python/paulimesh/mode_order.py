"""Converts Pauli strings between the Jordan-Wigner transformations of two orders of fermionic modes."""

import re

from paulimesh.errors import InvalidInputError

PAULI_PATTERN = re.compile(r"\s*(?:[IXYZ]\s*[0-9]+\s*)*|\s*I\s*")
FACTOR_PATTERN = re.compile(r"([IXYZ])\s*([0-9]+)")


def parse_pauli_factors(pauli: str, qubit_count: int) -> dict[int, str]:
    """Return the letter of each qubit in a Pauli string of the job format."""
    text = str(pauli).upper()
    matches = FACTOR_PATTERN.findall(text)
    factors = {int(qubit): letter for letter, qubit in matches}
    if not PAULI_PATTERN.fullmatch(text) or len(factors) < len(matches) or max(factors, default=0) >= qubit_count:
        raise InvalidInputError(
            f'expected a Pauli string such as "X0 Z1", with distinct qubits below {qubit_count}, got {pauli!r}'
        )
    return factors


def convert_interleaved_term(pauli: str, coefficient: complex, qubit_count: int) -> tuple[str, complex]:
    """Return the term for mode site + spin x site count, given that for mode 2 x site + spin.

    Sorting the modes permutes the qubits, and applies a CZ gate to each pair of modes that it exchanges: spin down on
    one site and spin up on a later one.
    """
    site_count = qubit_count // 2
    # The string is i^phase X^x_bits Z^z_bits, where bit k is qubit k of the result.
    x_bits = z_bits = phase = 0
    for mode, letter in parse_pauli_factors(pauli, qubit_count).items():
        site, spin = divmod(mode, 2)
        bit = 1 << (site + spin * site_count)
        if letter in "XY":
            phase += (letter == "Y") + 2 * bool(z_bits & bit)
            x_bits |= bit
            z_bits ^= (1 << site_count) - (2 << site) if spin else ((1 << site) - 1) << site_count
        if letter in "YZ":
            z_bits ^= bit
    phase -= (x_bits & z_bits).bit_count()
    letters = ["IXZY"[(x_bits >> qubit & 1) + 2 * (z_bits >> qubit & 1)] for qubit in range(qubit_count)]
    text = " ".join([f"{letter}{qubit}" for qubit, letter in enumerate(letters) if letter != "I"])
    return text, -coefficient if phase % 4 else coefficient
