# Bug 58: fixed
"""A derivative as large as the observable is returned as 0 for angles slightly above 2^-7, on one qubit.

The probe of a gate falls from 1/8 to 1/512 at the angle 2^-7 = 0.0078. A single rx(a) with the observable 0.1 Y at
cutoff 1e-3 then has the derivative -0.1 at a = 0.0078 and 0 from 0.0079 to 0.0099. In rx(a) rz(0) rx(-a), with the
observable Y at cutoff 1e-3, the derivative -1 is lost at some angles from 0.008 to 0.03. `--control` uses angles below
2^-7.
"""

import json
import os
import subprocess
import sys


def list_lost_derivatives(layers, coefficient, points):
    job = {
        "qubits": 1,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "Y0", "coefficient": coefficient}],
        "initial_states": ["0"],
        "truncation": {"cutoff": 1e-3},
        "gradient": True,
        "parameters": points,
    }
    result = json.loads(
        subprocess.run(
            [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
            input=json.dumps(job),
            check=True,
            capture_output=True,
            text=True,
            timeout=60,
        ).stdout
    )
    lost = [
        (point["parameters"]["a"], point["gradients"][0]["a"])
        for point in result["points"]
        if abs(point["gradients"][0]["a"] + coefficient) > coefficient / 2
    ]
    print(
        f"{len(layers)} gates: {len(lost)} of {len(points)} derivatives are not near {-coefficient}; (a, "
        f"derivative): {lost[:5]}"
    )
    return lost


def main():
    is_control = "--control" in sys.argv
    first_gate = [{"pauli": "X0", "parameter": "a"}]
    single_angles = [0.001, 0.005, 0.0078] if is_control else [0.0079, 0.009, 0.0099]
    echo_angles = [round(3e-5 * index if is_control else 0.008 + 1e-4 * index, 5) for index in range(220)]
    echo_layers = [first_gate, [{"pauli": "Z0", "parameter": "c"}], [{"pauli": "X0", "parameter": "b", "scale": -1}]]
    lost = list_lost_derivatives([first_gate], 0.1, [{"a": angle} for angle in single_angles])
    lost += list_lost_derivatives(echo_layers, 1, [{"a": angle, "b": angle, "c": 0} for angle in echo_angles])
    return 1 if lost else 0


if __name__ == "__main__":
    sys.exit(main())
