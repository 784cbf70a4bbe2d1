# Bug 185: fixed
"""With a weight limit, a derivative of 1 is 0 if another gate uses the same parameter with a large scale.

The circuit is rx(t) on qubit 0 and rz(1000 t) on qubit 2, with the observable Y0, so the value is -sin(t). With cutoff
1e-3 and `max_weight` 2, which no string reaches, the derivative at t = 0 and pi is 0 instead of -1 and 1. The second
gate never acts on the observable. 34befef gives the right derivatives. `--control` gives that gate the scale 1.
"""

import json
import math
import os
import subprocess
import sys

ANGLES = (0, 5e-4, math.pi, 0.3)
CUTOFF = 1e-3


def main():
    scale = 1 if "--control" in sys.argv else 1000
    job = {
        "qubits": 3,
        "circuit": {"layers": [[{"pauli": "X0", "parameter": "t"}, {"pauli": "Z2", "parameter": "t", "scale": scale}]]},
        "observable": [{"pauli": "Y0", "coefficient": 1}],
        "initial_states": ["000"],
        "truncation": {"cutoff": CUTOFF, "max_weight": 2},
        "gradient": True,
        "parameters": [{"t": angle} for angle in ANGLES],
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    if process.returncode != 0:
        print(f"exit code {process.returncode}: {process.stderr}")
        return 1
    max_error = 0
    for angle, point in zip(ANGLES, json.loads(process.stdout)["points"], strict=True):
        derivative = point["gradients"][0]["t"]
        max_error = max(max_error, abs(derivative + math.cos(angle)))
        print(f"t {angle}: derivative {derivative!r}, expected {-math.cos(angle)!r}")
    return 0 if max_error <= 64 * CUTOFF else 1


if __name__ == "__main__":
    sys.exit(main())
