# Bug 51: fixed
"""After an upgrade from 313fcf2, `export` silently writes other terms for some stored operators of OpenQASM 3 jobs.

A stored term is relative to the Clifford frame that its job compiles to, and `export` compiles the stored text again
with the current reader. The reader's corrections since 313fcf2 (a file's own `cx`, `uint[64]`, bits cast to an angle)
do not depend on the job's arithmetic version, so the frame differs. The export has exit code 0, and is neither the
stored operator nor that of the corrected circuit.

The fixture is what 313fcf2 stored and exported for these jobs.
"""

from stored_operators import check_stored_operators

BODY = "rx(0.3) q[0]; cx q[0], q[1]; ry(0.4) q[1]; cx q[1], q[2]; rz(0.5) q[2]; rx(0.7) q[2]; ry(0.2) q[0];"
SOURCES = {
    "plain": f"qubit[3] q; {BODY} {BODY}",
    "own_cx": f"gate cx a, b {{ ctrl @ U(pi, 0, -pi) a, b; }} qubit[3] q; {BODY} {BODY}",
    "uint64": f"qubit[3] q; {BODY} uint[64] u = -1; if (u > 0) {{ h q[1]; }} {BODY}",
    "bits_to_angle": f'qubit[3] q; {BODY} bit[2] c = "10"; angle[2] a = angle[2](c); rx(a) q[1]; {BODY}',
}
JOBS = {
    name: {
        "qubits": 3,
        "circuit": {"qasm_source": "OPENQASM 3.0; " + source},
        "initial_states": ["000"],
        "observable": [{"pauli": "Z1", "coefficient": 1}],
        "truncation": {"cutoff": 0},
        "checkpoint": {"keep_operator": True},
    }
    for name, source in SOURCES.items()
}

check_stored_operators("313fcf2-openqasm3", JOBS)
