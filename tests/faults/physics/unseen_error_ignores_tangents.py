# Bug 287: fixed
"""A central spin's linear response meets the tolerance 1e-3 and is 167 error bars off, with the opposite sign.

Spin 0 starts as +, and precesses by 1.5 radians through rzz gates with 24 spins in 0. Then ry(t) acts on it at t = 0,
and Z0 is measured. The derivative is -cos(1.5). There is no weight limit. `--control` puts the whole angle on one bond,
so that spin 0 is no hub.
"""

import json
import math
import os
import subprocess
import sys

BATH_SPIN_COUNT = 24
TOTAL_ANGLE = 1.5


def main():
    bond_count = 1 if "--control" in sys.argv else BATH_SPIN_COUNT
    bonds = [{"pauli": f"Z0 Z{qubit + 1}", "angle": TOTAL_ANGLE / bond_count} for qubit in range(bond_count)]
    job = {
        "qubits": BATH_SPIN_COUNT + 1,
        "circuit": {"layers": [bonds, [{"pauli": "Y0", "parameter": "t"}]]},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["+" + "0" * BATH_SPIN_COUNT],
        "parameters": [{"t": 0}, {"t": 1e-5}],
        "gradient": True,
        "accuracy": {"tolerance": 1e-3},
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=600,
        check=True,
    )
    has_fault = False
    for point in json.loads(process.stdout)["points"]:
        angle = point["parameters"]["t"]
        expected = -math.cos(TOTAL_ANGLE) * math.cos(angle)
        derivative, error_bar = point["gradients"][0]["t"], point["gradient_errors"][0]["t"]
        print(f"t {angle}: {derivative:.6f} +- {error_bar:.1e}, expected {expected:.6f}, {point['stop_reason']}")
        has_fault |= abs(derivative - expected) > error_bar
    return int(has_fault)


if __name__ == "__main__":
    sys.exit(main())
