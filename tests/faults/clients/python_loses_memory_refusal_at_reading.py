# Bug 173: fixed
"""Python reports a job that cannot be read within `memory` as "the output of paulimesh is not JSON".

The binary exits with code 3 and a message that names the limit. `run` raises InvalidInputError without that message,
and `estimate` raises json.JSONDecodeError, which is no PaulimeshError. With --control, the circuit is small. Needs the
`paulimesh` package on PYTHONPATH.
"""

import sys

import paulimesh

iteration_count = 5 if "--control" in sys.argv else 500_000
program = f"qubit[2] q; for int i in [1:{iteration_count}] {{ rx(0.1) q[0]; cx q[0], q[1]; }}"
job = {
    "qubits": 2,
    "circuit": {"qasm_source": program},
    "initial_states": ["00"],
    "truncation": {"cutoff": 0},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
}
has_fault = False
for function in (paulimesh.run, paulimesh.estimate):
    try:
        function(job, memory="64M", threads=1)
        print(f"{function.__name__}: succeeded")
    except Exception as error:
        print(f"{function.__name__}: {type(error).__name__}: {error}")
        has_fault |= not isinstance(error, paulimesh.PaulimeshError) or "memory" not in str(error)
sys.exit(1 if has_fault else 0)
