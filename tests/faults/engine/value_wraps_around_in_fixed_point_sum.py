# Bug 62: fixed
"""A truncated operator's value beyond 4 to 8 times the observable's 1-norm is reported modulo the fixed-point range.

A central spin dephases through 104 ZZ rotations of 0.06, at cutoff 1e-3. The truncated operator, as exported, has the
value -15.197, which shows that the cutoff is too coarse. The result reports +0.803 (16 more), a plausible value, with a
retained fraction of 0.994; the exact value is 0.999. `run` and `export` must exit with 0, and the value and
`retained_norm_squared` must equal those of the exported operator. `--control` uses 60 rotations, where both are -4.835.
"""

import json
import math
import os
import subprocess
import sys

IS_CONTROL = "--control" in sys.argv
MIN_TRIGGER_MAGNITUDE = 8  # The faulty fixed-point sum wraps around beyond this value.


def run_command(command, job):
    """Return the command's document. Exit with code 1 if the command fails."""
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], command, "-", "--quiet", "--threads", "2"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    if process.returncode != 0:
        sys.exit(f"{command} exits with {process.returncode}: {process.stderr.strip()}")
    return json.loads(process.stdout)


def is_close(actual, expected):
    return actual is not None and abs(actual - expected) < 1e-9


def main():
    bath_count = 60 if IS_CONTROL else 104
    job = {
        "qubits": bath_count + 1,
        "circuit": {"layers": [[{"pauli": f"Z0 Z{qubit}", "angle": 0.06} for qubit in range(1, bath_count + 1)]]},
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "initial_states": ["+" + "0" * bath_count],
        "truncation": {"cutoff": 1e-3},
    }
    point, terms = run_command("run", job)["points"][0], run_command("export", job)["terms"]
    exported_value = math.fsum(coefficient for letters, _, coefficient in terms if letters[0] == "X")
    exported_norm = math.fsum(coefficient**2 for _, _, coefficient in terms)
    value, norm = point["values"][0][0], point["steps"][0]["retained_norm_squared"]
    print(
        f"value {value!r}, exported {exported_value!r}, exact {math.cos(0.06 * bath_count)!r}; "
        f"retained_norm_squared {norm!r}, exported {exported_norm!r}"
    )
    if not (is_close(value, exported_value) and is_close(norm, exported_norm)):
        return 1
    assert IS_CONTROL or abs(exported_value) > MIN_TRIGGER_MAGNITUDE, (
        f"the value {exported_value} is too small to wrap around"
    )
    return 0


if __name__ == "__main__":
    sys.exit(main())
