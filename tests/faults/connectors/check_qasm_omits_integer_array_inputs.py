# Bug 96: fixed
"""`check-qasm` lists only the first element of an input array of integers or bits.

`build_job` takes its parameter order from that list, so it refuses a correct parameter vector. With --control, the
array has the type float.
"""

import sys

import numpy as np

import paulimesh

element_type = "float" if "--control" in sys.argv else "int"
program = f"OPENQASM 3.0; input array[{element_type}, 3] counts; input float step; qubit q; ry(counts[2] * step) q;"
try:
    job = paulimesh.build_job(program, "Z0", cutoff=0, parameters=[1, 2, 3, 0.1])
except paulimesh.InvalidInputError as error:
    print(f"the program has 4 inputs, but build_job raised InvalidInputError: {error}")
    sys.exit(1)
value = paulimesh.run(job, threads=1).values[0, 0, 0]
print(f"value {value}, expected {np.cos(0.3)}")
sys.exit(0 if abs(value - np.cos(0.3)) < 1e-12 else 1)
