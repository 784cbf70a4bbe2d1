# Bug 376: fixed
"""An input that is converted to `angle` or `angle[n]` with n >= 32 is not reduced modulo 2 pi.

The same program with the same number as a constant, or with angle[31], is reduced as the specification requires, so the
values differ by order 1. With --control, the number is a constant.
"""

import json
import math
import os
import subprocess
import sys

NUMBER = -0.6
REDUCED = NUMBER % (2 * math.pi)
CASES = [
    ("{type} a = x; rx(a / 2) q[0];", "Y0", -math.sin(REDUCED / 2)),
    ("def f({type} a, qubit c, qubit t) {{ h c; crz(a) c, t; }} f(x, q[0], q[1]);", "X0", math.cos(REDUCED / 2)),
    ("{type} a = x; if (a > pi) {{ rx(pi) q[0]; }}", "Z0", -1),
]
is_control = "--control" in sys.argv
declaration = f"const float x = {NUMBER};" if is_control else "input float x;"
mismatch_count = 0
for type_name in ("angle[31]", "angle[32]", "angle[64]", "angle"):
    for statements, pauli, expected in CASES:
        statements = statements.format(type=type_name)
        job = {
            "qubits": 2,
            "circuit": {"qasm_source": f"OPENQASM 3.0; {declaration} qubit[2] q; {statements}"},
            "observable": [{"pauli": pauli, "coefficient": 1}],
            "initial_states": ["00"],
            "truncation": {"cutoff": 0},
        } | ({} if is_control else {"parameters": [{"x": NUMBER}]})
        command = [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"]
        result = json.loads(subprocess.check_output(command, input=json.dumps(job).encode()))
        value = result["points"][0]["values"][0][0]
        mismatch_count += not abs(value - expected) <= 1e-6
        print(f"{statements} value {value:.6f}, expected {expected:.6f}")
sys.exit(1 if mismatch_count else 0)
