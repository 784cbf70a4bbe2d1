# Bug 57: fixed
"""With symmetry orbits, a derivative of -1 is returned as 0 at about 1% of the points near a Clifford angle.

The job is one step of a 2x2 Hubbard model, differentiated by the hopping t, for 1,000 values of t from 1e-8 to 1e-5.
The derivative of the density is -1 at all of them. Gates that a symmetry exchanges get different probes if their angles
have opposite signs, and the mean over an orbit's members then cancels their tangents by chance.
`--control` sets `"symmetry": false`.
"""

import json
import os
import subprocess
import sys

POINT_COUNT = 1000
EXPECTED_DERIVATIVE = -1


def list_wrong_points(cutoff):
    hoppings = [float(f"{index}e-8") for index in range(1, POINT_COUNT + 1)]
    job = {
        "model": {
            "type": "hubbard",
            "size": [2, 2],
            "hopping": {"parameter": "t"},
            "interaction": 0.4,
            "time_step": 1,
            "steps": 1,
            "occupations": {"orbitals": {"up": [[1, [0, 1], 0, 0]], "down": [[1, 0, 0, 0]]}},
        },
        "observable": {"quantity": "density", "site": 0, "spin": "up"},
        "truncation": {"cutoff": cutoff},
        "parameters": [{"t": hopping} for hopping in hoppings],
        "gradient": True,
        "symmetry": "--control" not in sys.argv,
    }
    result = json.loads(
        subprocess.run(
            [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2"],
            input=json.dumps(job),
            check=True,
            capture_output=True,
            text=True,
            timeout=100,
        ).stdout
    )
    derivatives = [point["gradients"][0]["t"] for point in result["points"]]
    wrong_points = [
        (hopping, derivative)
        for hopping, derivative in zip(hoppings, derivatives, strict=False)
        if abs(derivative - EXPECTED_DERIVATIVE) > 0.1
    ]
    print(
        f"cutoff {cutoff}, group order {result['statistics']['symmetry_group_order']}: {len(wrong_points)} of "
        f"{POINT_COUNT} derivatives "
        f"differ from {EXPECTED_DERIVATIVE} by over 0.1; (t, derivative): {wrong_points[:5]}"
    )
    return wrong_points


if __name__ == "__main__":
    sys.exit(1 if list_wrong_points(1e-3) + list_wrong_points(1e-4) else 0)
