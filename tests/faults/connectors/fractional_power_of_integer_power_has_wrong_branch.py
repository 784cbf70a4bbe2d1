# Bug 87: fixed
"""`pow(0.5) @ pow(1001) @ z` gives sdg instead of s, although the inner gate is z, whose eigenphase is pi.

The rounding error of 1001 pi exceeds the tolerance with which -pi counts as pi. With --control, the inner exponent is
3.
"""

import json
import os
import subprocess
import sys

exponent = 3 if "--control" in sys.argv else 1001
job = {
    "qubits": 1,
    "circuit": {"qasm_source": f"OPENQASM 3.0; qubit q; pow(0.5) @ pow({exponent}) @ z q;"},
    "initial_states": ["+"],
    "observable": [{"pauli": "Y0", "coefficient": 1}],
    "truncation": {"cutoff": 0},
}
output = subprocess.run(
    [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
    input=json.dumps(job),
    capture_output=True,
    text=True,
    check=True,
    timeout=60,
).stdout
value = json.loads(output)["points"][0]["values"][0][0]
print(f"pow(0.5) @ pow({exponent}) @ z: <Y> = {value}, expected 1")
sys.exit(0 if abs(value - 1) < 1e-9 else 1)
