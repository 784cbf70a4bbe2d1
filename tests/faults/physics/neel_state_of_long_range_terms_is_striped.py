# Bug 232: fixed
"""`"neel"` is a stripe state if a "hamiltonian" model on a two-dimensional lattice has weak frustrating terms.

A 4x4 Ising model with 1/r^6 couplings, and a 4x2 ladder with diagonal terms of coefficient 0.01, get the state
that alternates by site index. The same graphs are rejected when given as `bonds`. Exit code 2
for an ambiguous state counts as fixed. `--control` omits the terms beyond the nearest neighbors.
"""

import itertools
import json
import math
import os
import subprocess
import sys

# The row count, the column count, and the coupling as a function of the squared distance.
CASES = {
    "4x4 with 1/r^6": (4, 4, lambda squared_distance: squared_distance**-3),
    "ladder with diagonals of 0.01": (4, 2, {1: 1, 2: 0.01}.get),
}


def build_job(row_count, column_count, get_coupling):
    site_count = row_count * column_count
    terms = [{"pauli": f"X{site}", "coefficient": 0.5} for site in range(site_count)]
    for first, second in itertools.combinations(range(site_count), 2):
        squared_distance = round(math.dist(divmod(first, column_count), divmod(second, column_count)) ** 2)
        coupling = get_coupling(squared_distance)
        if coupling is not None and (squared_distance == 1 or "--control" not in sys.argv):
            terms.append({"pauli": f"Z{first} Z{second}", "coefficient": coupling})
    checkerboard = "".join(str(sum(divmod(site, column_count)) % 2) for site in range(site_count))
    return {
        "model": {"type": "hamiltonian", "qubits": site_count, "terms": terms, "time_step": 0.05, "steps": 2},
        "initial_states": ["neel", checkerboard],
        "observable": {"quantity": "energy"},
        "truncation": {"cutoff": 1e-5},
    }


def main():
    failure_count = 0
    for name, arguments in CASES.items():
        process = subprocess.run(
            [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
            input=json.dumps(build_job(*arguments)),
            capture_output=True,
            text=True,
            timeout=60,
        )
        if process.returncode == 2 and "neel" in process.stderr:
            print(f"{name}: rejected as ambiguous")
            continue
        process.check_returncode()
        energy, expected_energy = (series[-1] for series in json.loads(process.stdout)["points"][0]["values"])
        print(f"{name}: energy {energy:.4f}, expected {expected_energy:.4f}")
        failure_count += abs(energy - expected_energy) > 1e-9
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
