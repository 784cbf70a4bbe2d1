# Bug 168: fixed
"""An OpenQASM 3 `input angle[16]` is treated as `float[16]` in nonlinear arithmetic, and `angle[32]` as `float[32]`.

`rx(t**2)` then has 11 significant bits, although real inputs are documented as doubles. The input is a multiple of
2 pi / 2^16, so the fixed-point reading gives the same expected value. With --control, the input is `angle[20]`.
"""

import json
import math
import os
import subprocess
import sys

INPUT_VALUE = 2 * math.pi * 26079 / 2**16
width = 20 if "--control" in sys.argv else 16
job = {
    "qubits": 1,
    "initial_states": ["0"],
    "parameters": [{"t": INPUT_VALUE}],
    "truncation": {"cutoff": 0},
    "circuit": {"qasm_source": f"OPENQASM 3.0; input angle[{width}] t; qubit q; rx(t**2) q;"},
    "observable": [{"pauli": "Y0", "coefficient": 1}],
}
process = subprocess.run(
    [os.environ["PAULIMESH_BINARY"], "run", "-", "--json", "--quiet"],
    input=json.dumps(job),
    capture_output=True,
    text=True,
    check=True,
)
value, expected = json.loads(process.stdout)["points"][0]["values"][0][0], -math.sin(INPUT_VALUE**2)
print(f"angle[{width}]: {value:.9f}, expected {expected:.9f}")
sys.exit(abs(value - expected) > 1e-9)
