# Bug 179: fixed
"""A list of labelled pandas `Series`, and a `Series` that is passed to an `Objective`, are read by position.

The labels are [b, a] and `circuit.parameters` is [a, b], so a and b are exchanged without an error. A `DataFrame` or
one `Series` with the same labels is read by label. With --control, the labels are in the circuit's order. Needs
Qiskit, pandas, and the `paulimesh` package on PYTHONPATH.
"""

import sys

import numpy as np
import pandas as pd
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import paulimesh

circuit = QuantumCircuit(2)
circuit.rx(Parameter("a"), 0)
circuit.rx(Parameter("b"), 1)
frame = pd.DataFrame({"a": [0.1, 0.2], "b": [0.9, 0.8]})[["a", "b"] if "--control" in sys.argv else ["b", "a"]]
expected = np.cos(frame["a"].to_numpy())
rows = [row for _, row in frame.iterrows()]
values = paulimesh.run(paulimesh.build_job(circuit, "Z0", cutoff=0, parameters=rows), threads=1).values.ravel()
objective = paulimesh.Objective(paulimesh.build_job(circuit, "Z0", cutoff=0, parameters=rows[0]), threads=1)
objective_value = objective(rows[0])[0]
print(f"list of Series: {values}, expected {expected}")
print(f"Objective: {objective_value:.6f}, expected {expected[0]:.6f}")
sys.exit(0 if np.allclose(values, expected) and np.isclose(objective_value, expected[0]) else 1)
