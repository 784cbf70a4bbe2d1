# Bug 59: fixed
"""A derivative of over 10,000 times the cutoff is returned as exactly 0 at some points of a sweep.

The circuit has six rotations on three qubits, of which rx(a) and rx(-b) cancel at a = b. The pseudorandom tangents of
those two gates nearly cancel at about one point in a thousand. The tangent is then raised to only 64 times the cutoff,
and three further rotations by 0.24 take it below the cutoff. The exact derivative by a is sin(0.24)^3 at every point.
`--control` uses cutoff 0.
"""

import json
import math
import os
import subprocess
import sys

OUTER_ANGLE = 0.24
POINT_COUNT = 8000
CUTOFF = 1e-6


def main():
    layers = [[{"pauli": pauli, "angle": OUTER_ANGLE}] for pauli in ("Z1 Z2", "X1", "Z0 Z1")]
    layers += [
        [{"pauli": "X0", "parameter": "a"}],
        [{"pauli": "Z0", "parameter": "c"}],
        [{"pauli": "X0", "parameter": "b", "scale": -1}],
    ]
    angles = [round(0.3 + 5e-5 * index, 5) for index in range(POINT_COUNT)]
    job = {
        "qubits": 3,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["++0"],
        "parameters": [{"a": angle, "b": angle, "c": 0} for angle in angles],
        "gradient": True,
        "truncation": {"cutoff": 0 if "--control" in sys.argv else CUTOFF},
    }
    output = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2"],
        input=json.dumps(job),
        check=True,
        capture_output=True,
        text=True,
        timeout=100,
    ).stdout
    derivatives = [point["gradients"][0]["a"] for point in json.loads(output)["points"]]
    expected = math.sin(OUTER_ANGLE) ** 3
    wrong_points = [
        (angle, derivative)
        for angle, derivative in zip(angles, derivatives, strict=False)
        if abs(derivative - expected) > 1000 * CUTOFF
    ]
    print(
        f"expected derivative {expected!r} ({expected / CUTOFF:.0f} times the cutoff); median "
        f"{sorted(derivatives)[POINT_COUNT // 2]!r}"
    )
    print(
        f"{len(wrong_points)} of {POINT_COUNT} points are off by over 1,000 times the cutoff; (a, derivative): "
        f"{wrong_points[:8]}"
    )
    return 1 if wrong_points else 0


if __name__ == "__main__":
    sys.exit(main())
