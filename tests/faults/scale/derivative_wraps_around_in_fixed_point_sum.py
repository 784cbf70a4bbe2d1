# Bug 62: fixed
"""A derivative of a truncated operator beyond the fixed-point range is reported modulo 16, although its value is in
range.

A central spin dephases through 104 ZZ rotations of 0.06, at cutoff 1e-3. Finite differences of the engine's own values
give the derivative 15.94, which shows that the cutoff is too coarse. `gradients` reports -0.064, as at a stationary
point. `--control` uses 60 rotations, where both are 5.76.
"""

import json
import sys

from cluster_helpers import run_locally

ANGLE, ANGLE_STEP = 0.45, 1e-5


def main():
    bath_count = 60 if "--control" in sys.argv else 104
    layers = [
        [{"pauli": "Z0", "parameter": "a"}],
        [{"pauli": f"X{bath_count}", "angle": 0.1}],
        [{"pauli": f"Z0 Z{qubit}", "angle": 0.06} for qubit in range(1, bath_count + 1)],
    ]
    job = {
        "qubits": bath_count + 1,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "initial_states": ["r" + "0" * bath_count],
        "truncation": {"cutoff": 1e-3},
        "gradient": True,
        "parameters": [{"a": ANGLE + offset * ANGLE_STEP} for offset in (-1, 0, 1)],
    }
    exit_code, _, _, output, errors = run_locally(job, "--threads", "2")
    if exit_code != 0:
        print(f"the job was rejected with exit code {exit_code}: {errors}")
        return 0 if exit_code > 0 else 1
    lower, middle, upper = json.loads(output)["points"]
    derivative = middle["gradients"][0]["a"]
    difference_quotient = (upper["values"][0][0] - lower["values"][0][0]) / (2 * ANGLE_STEP)
    print(f"value {middle['values'][0][0]!r}, gradient {derivative!r}, finite difference {difference_quotient!r}")
    return 0 if derivative is None or abs(derivative - difference_quotient) < 0.1 else 1


if __name__ == "__main__":
    sys.exit(main())
