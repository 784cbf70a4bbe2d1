# Bug 61: fixed
"""A rotation about a long Pauli string gets a wrong amplitude, or none, in orbit rounds.

The circuit is weak hopping on the first 600 qubits, exp(-i 0.3 X...X / 2), and rz(0.238) on every qubit. The observable
is Z on the last qubit, in the state |+...+r>, so the exact value is sin(0.3) and the exact operator has two terms.
At cutoff 1e-8, the result for 1,100 qubits is off by more than `truncated_l1`, with a squared norm above 1, and the
result for 1,300 qubits is 0. `--control` uses cutoff 0, which does not select orbit rounds.
"""

import json
import math
import os
import subprocess
import sys

GLOBAL_ANGLE = 0.3


def build_job(qubit_count, cutoff):
    hopping_layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": 0.01}
            for qubit in range(first_qubit, 599, 2)
            for letter in "XY"
        ]
        for first_qubit in (0, 1, 0, 1)
    ]
    global_layer = [{"pauli": " ".join(f"X{qubit}" for qubit in range(qubit_count)), "angle": GLOBAL_ANGLE}]
    field_layer = [{"pauli": f"Z{qubit}", "angle": 0.238} for qubit in range(qubit_count)]
    return {
        "qubits": qubit_count,
        "circuit": {"layers": [*hopping_layers, global_layer, field_layer]},
        "observable": [{"pauli": f"Z{qubit_count - 1}", "coefficient": 1}],
        "initial_states": ["+" * (qubit_count - 1) + "r"],
        "truncation": {"cutoff": cutoff},
    }


def check_job(job):
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2", "--memory", "1GiB"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    if process.returncode != 0:
        print(f"qubits {job['qubits']}: exit code {process.returncode}: {process.stderr}")
        return False
    point = json.loads(process.stdout)["points"][0]
    value, step, expected = point["values"][0][0], point["steps"][0], math.sin(GLOBAL_ANGLE)
    total_norm = step["retained_norm_squared"] + step["truncated_norm_squared"] + step["damped_norm_squared"]
    print(
        f"qubits {job['qubits']}: value {value!r}, expected {expected!r}, error {abs(value - expected):.3g}, "
        f"truncated_l1 {step['truncated_l1']:.3g}, sum of the squared norms {total_norm!r}, term_count "
        f"{step['term_count']}"
    )
    return abs(value - expected) < 1e-9 and abs(total_norm - 1) < 1e-9


def main():
    cutoff = 0 if "--control" in sys.argv else 1e-8
    outcomes = [check_job(build_job(qubit_count, cutoff)) for qubit_count in (700, 1100, 1250, 1300)]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
