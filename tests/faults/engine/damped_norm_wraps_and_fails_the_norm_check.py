# Bug 62: fixed
"""With amplitude damping, the squared norm of a truncated operator wraps around and fails an internal check.

A central spin dephases through 70 ZZ rotations of 0.06 at cutoff 1e-3, and the bath is reset before each of two
repetitions. The damping merges the terms into one coefficient of about -6.8, whose square exceeds the fixed-point
range. The run ends with exit code 1 and "the tolerance is -2.8e-14". `run` and `export` must exit with 0, and the last
value and `retained_norm_squared` must equal those of the exported operator. `--control` uses 25 rotations.
"""

import json
import math
import os
import subprocess
import sys

IS_CONTROL = "--control" in sys.argv
MIN_TRIGGER_NORM_SQUARED = 64  # A multiple of the modulus of the faulty fixed-point sum.


def run_command(command, job):
    """Return the command's document. Exit with code 1 if the command fails."""
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], command, "-", "--quiet", "--threads", "2"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    if process.returncode != 0:
        sys.exit(f"{command} exits with {process.returncode}: {process.stderr.strip()}")
    return json.loads(process.stdout)


def is_close(actual, expected):
    return actual is not None and math.isclose(actual, expected, rel_tol=1e-9, abs_tol=1e-9)


def main():
    bath_qubits = list(range(1, 26 if IS_CONTROL else 71))
    layers = [
        [{"noise": "amplitude_damping", "qubits": bath_qubits, "gamma": 1}],
        [{"pauli": f"Z0 Z{qubit}", "angle": 0.06} for qubit in bath_qubits],
    ]
    job = {
        "qubits": len(bath_qubits) + 1,
        "circuit": {"layers": layers, "repeat": 2},
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "initial_states": ["+" + "0" * len(bath_qubits)],
        "truncation": {"cutoff": 1e-3},
    }
    point, terms = run_command("run", job)["points"][0], run_command("export", job)["terms"]
    values, norms = point["values"][0], [step["retained_norm_squared"] for step in point["steps"]]
    # In the state +00..0, a string has the value 1 if its factors are X0 and Z on bath qubits, and otherwise 0.
    exported_value = math.fsum(
        coefficient
        for letters, qubits, coefficient in terms
        if all(letter == ("X" if qubit == 0 else "Z") for letter, qubit in zip(letters, qubits, strict=False))
    )
    exported_norm = math.fsum(coefficient**2 for letters, _, coefficient in terms if letters)
    print(f"values {values}, exported {exported_value!r}; retained_norm_squared {norms}, exported {exported_norm!r}")
    if len(values) != 2 or len(norms) != 2 or None in values + norms:
        return 1
    # The first repetition leaves X0 and Y0, so its squared norm is at least its squared value.
    if not (
        is_close(values[1], exported_value)
        and is_close(norms[1], exported_norm)
        and norms[0] >= values[0] ** 2 * (1 - 1e-9)
    ):
        return 1
    assert IS_CONTROL or exported_norm > MIN_TRIGGER_NORM_SQUARED, (
        f"the squared norm {exported_norm} is too small to wrap around"
    )
    return 0


if __name__ == "__main__":
    sys.exit(main())
