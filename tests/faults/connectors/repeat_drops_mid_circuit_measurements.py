# Bug 174: fixed
"""`circuit.repeat` applies gates to a measured qubit, and the measurements between the repetitions are dropped.

Ten repetitions of "rx(pi/10); measure" give <Z> = -1, the value without measurements. With them it is 0.605, and the
same program written out is refused. A refusal (exit code 2) or the value with dephasing passes. With --control, the
repetitions are a loop in the OpenQASM text.
"""

import json
import math
import os
import subprocess
import sys

REPETITION_COUNT = 10
HEADER = 'OPENQASM 3.0; include "stdgates.inc"; qubit q; bit c;'
STEP = f"rx(pi / {REPETITION_COUNT}) q; c = measure q;"
if "--control" in sys.argv:
    circuit = {"qasm_source": f"{HEADER} for int i in [1:{REPETITION_COUNT}] {{ {STEP} }}"}
else:
    circuit = {"qasm_source": f"{HEADER} {STEP}", "repeat": REPETITION_COUNT}
job = {
    "qubits": 1,
    "initial_states": ["0"],
    "circuit": circuit,
    "truncation": {"cutoff": 0},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
}
process = subprocess.run(
    [os.environ["PAULIMESH_BINARY"], "run", "-", "--json", "--quiet"],
    input=json.dumps(job),
    capture_output=True,
    text=True,
)
if process.returncode == 2 and "measure" in process.stderr:
    print("refused:", process.stderr.strip())
    sys.exit(0)
assert process.returncode == 0, process.stderr
value = json.loads(process.stdout)["points"][0]["values"][0][-1]
expected = math.cos(math.pi / REPETITION_COUNT) ** REPETITION_COUNT
print(f"value {value:.6f}, expected {expected:.6f} or a refusal")
sys.exit(0 if abs(value - expected) < 1e-9 else 1)
