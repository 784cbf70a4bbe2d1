# Bug 54: fixed
"""`operator_digest` ignores the Clifford frame and the power-of-two scale, so different final operators share a digest.

Each variant of a two-qubit job exports another operator: negated, moved to the other qubit, or doubled. All have the
digest of the original job. `--control` uses variants that change a rotation angle or triple the coefficient.
"""

import json
import os
import subprocess
import sys


def run_command(command, job):
    return json.loads(
        subprocess.run(
            [os.environ["PAULIMESH_BINARY"], command, "-", "--quiet", "--threads", "1"],
            input=json.dumps(job),
            check=True,
            capture_output=True,
            text=True,
            timeout=60,
        ).stdout
    )


def build_job(first_gates=(), angle=0.3, coefficient=1):
    return {
        "qubits": 2,
        "circuit": {"gates": [*first_gates, {"pauli": "X0", "angle": angle}]},
        "observable": [{"pauli": "Z0", "coefficient": coefficient}],
        "initial_states": ["01"],
        "truncation": {"cutoff": 0},
    }


def main():
    if "--control" in sys.argv:
        jobs = [build_job(), build_job(angle=0.31), build_job(coefficient=3)]
    else:
        jobs = [
            build_job(),
            build_job([{"gate": "x", "qubits": [0]}]),
            build_job([{"gate": "swap", "qubits": [0, 1]}]),
            build_job(coefficient=2),
        ]
    operators, digests = set(), set()
    for job in jobs:
        point, terms = run_command("run", job)["points"][0], sorted(run_command("export", job)["terms"])
        operators.add(json.dumps(terms))
        digests.add(point["operator_digest"])
        print(point["operator_digest"], point["values"], terms)
    print(f"{len(operators)} distinct operators, {len(digests)} distinct digests")
    return 0 if len(digests) == len(operators) else 1


if __name__ == "__main__":
    sys.exit(main())
