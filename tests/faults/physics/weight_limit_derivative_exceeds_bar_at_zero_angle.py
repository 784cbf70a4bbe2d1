# Bug 286: fixed
"""With a weight limit, a derivative at a parameter of exactly 0 meets its tolerance and is over 900 error bars off.

Two jobs have `accuracy.tolerance` 1e-3 and `gradient`: a Hubbard chain at U = 0 with `max_majorana_length` 4, and a
three-qubit ansatz at t = 0 with `max_weight` 2. The reference is a central difference of values at cutoff 0 without a
limit. `--control` sets the parameter to 1e-3, where the bars cover the error.
"""

import json
import os
import subprocess
import sys

HUBBARD_JOB = {
    "model": {
        "type": "hubbard",
        "size": [1, 5],
        "potentials": [1, 0, 0, 0, 1],
        "interaction": {"parameter": "t"},
        "time_step": 0.1,
        "steps": 8,
        "occupations": {"up": [0, 2], "down": [0, 2]},
    },
    "observable": {"quantity": "double_occupancy", "site": 0},
}
ANSATZ_JOB = {
    "qubits": 3,
    "circuit": {
        "layers": [
            [{"pauli": f"Y{qubit}", "angle": 0.7} for qubit in range(3)],
            [{"pauli": "Y0 X1 X2", "parameter": "t"}],
        ]
    },
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["000"],
}
DIFFERENCE_STEP = 1e-5


def run_points(job):
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=120,
        check=True,
    )
    return json.loads(process.stdout)["points"]


def main():
    value = 1e-3 if "--control" in sys.argv else 0
    has_fault = False
    for job, limit in ((HUBBARD_JOB, {"max_majorana_length": 4}), (ANSATZ_JOB, {"max_weight": 2})):
        parameters = [{"t": value - DIFFERENCE_STEP}, {"t": value + DIFFERENCE_STEP}]
        lower, upper = run_points(job | {"truncation": {"cutoff": 0}, "parameters": parameters})
        expected = (upper["values"][0][-1] - lower["values"][0][-1]) / (2 * DIFFERENCE_STEP)
        settings = {"accuracy": {"tolerance": 1e-3}, "truncation": limit, "gradient": True}
        (point,) = run_points(job | settings | {"parameters": [{"t": value}]})
        derivative, error_bar = point["gradients"][0]["t"], point["gradient_errors"][0]["t"]
        print(f"{limit}: {derivative:.6f} +- {error_bar:.1e}, expected {expected:.6f}, {point['stop_reason']}")
        has_fault |= abs(derivative - expected) > error_bar + 1e-8
    return int(has_fault)


if __name__ == "__main__":
    sys.exit(main())
