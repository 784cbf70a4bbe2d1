# Bug 232: fixed
"""In a "hamiltonian" model, `"neel"` changes when the coefficient of a two-site term is 0.

A 2x4 Heisenberg ladder has the rung correlation -0.25 at the rung coupling 1e-9, and +0.25 at 0. With a parameter as
the coupling, the value at 0 is -0.25. `--control` uses the coupling 1e-9.
"""

import json
import os
import subprocess
import sys

LEGS = [(site, site + 1) for site in (0, 1, 2, 4, 5, 6)]
RUNGS = [(site, site + 4) for site in range(4)]


def compute_rung_correlation(rung_coupling, **fields):
    terms = [
        {"pauli": f"{letter}{first} {letter}{second}", "coefficient": coupling}
        for bonds, coupling in ((LEGS, 0.25), (RUNGS, rung_coupling))
        for first, second in bonds
        for letter in "XYZ"
    ]
    job = {
        "model": {"type": "hamiltonian", "qubits": 8, "terms": terms, "time_step": 0.05, "steps": 2},
        "initial_states": ["neel"],
        "observable": {"quantity": "spin_correlation", "sites": [0, 4]},
        "truncation": {"cutoff": 0},
        **fields,
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
        check=True,
    )
    return json.loads(process.stdout)["points"][0]["values"][0][-1]


def main():
    value = compute_rung_correlation(1e-9 if "--control" in sys.argv else 0)
    expected = compute_rung_correlation({"parameter": "rung"}, parameters=[{"rung": 0}])
    print(f"rung correlation {value:.4f}, expected {expected:.4f}")
    return 0 if abs(value - expected) < 1e-6 else 1


if __name__ == "__main__":
    sys.exit(main())
