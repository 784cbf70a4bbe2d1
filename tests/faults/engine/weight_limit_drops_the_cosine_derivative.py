# Bug 60: fixed
"""With a weight limit, a blocked branch contributes nothing to its gate's derivative, although its cosine is applied.

For rzz(a) with the observable X0, the state |++>, cutoff 0 and `max_weight` 1, the reported value is cos(a), which is
exact. The reported derivative is 0 at every a, instead of -sin(a). A rejection of the job is a fault too.
`--control` uses `max_weight` 2.
"""

import json
import math
import os
import subprocess
import sys

ANGLES = (0.1, 0.5, 0.7)


def main():
    job = {
        "qubits": 2,
        "circuit": {"gates": [{"pauli": "Z0 Z1", "parameter": "a"}]},
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "initial_states": ["++"],
        "truncation": {"cutoff": 0, "max_weight": 2 if "--control" in sys.argv else 1},
        "gradient": True,
        "parameters": [{"a": angle} for angle in ANGLES],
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
    matching_count = 0
    for angle, point in zip(ANGLES, json.loads(process.stdout)["points"], strict=False):
        derivative = point["gradients"][0]["a"]
        matching_count += derivative is not None and abs(derivative + math.sin(angle)) < 1e-9
        print(
            f"a {angle}: value {point['values'][0][0]!r} (cos a = {math.cos(angle)!r}), derivative "
            f"{derivative!r}, expected {-math.sin(angle)!r}"
        )
    return 0 if matching_count == len(ANGLES) else 1


if __name__ == "__main__":
    sys.exit(main())
