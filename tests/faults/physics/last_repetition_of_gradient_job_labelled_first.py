# Bug 169: fixed
"""The value after repetition 5 of a gradient job is labelled as repetition 1 in the data frame and in xarray.

This happens if the circuit has a `prepare` with a parameter, or `output_steps`. The result document does not record the
repetition. With --control, the preparation has a constant angle. Needs the `paulimesh` package on PYTHONPATH.
"""

import math
import sys

import paulimesh

REPETITION_COUNT, STEP_ANGLE, PREPARATION_ANGLE = 5, 0.3, 0.2
preparation_angle = PREPARATION_ANGLE if "--control" in sys.argv else {"parameter": "a", "scale": 2 / 3}
result = paulimesh.run(
    {
        "qubits": 1,
        "initial_states": ["0"],
        "prepare": {"gates": [{"pauli": "X0", "angle": preparation_angle}]},
        "circuit": {"gates": [{"pauli": "X0", "parameter": "a"}], "repeat": REPETITION_COUNT},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 0},
        "parameters": [{"a": STEP_ANGLE}],
        "gradient": True,
    },
    threads=1,
)
frame, dataset = result.to_dataframe().dropna(subset="value"), result.to_xarray()
tables = {
    "to_dataframe": zip(frame["repetition"], frame["value"], strict=True),
    "to_xarray": zip(dataset["repetition"].values, dataset["value"].values.ravel(), strict=True),
}
has_fault = False
for name, rows in tables.items():
    for repetition, value in rows:
        expected = math.cos(PREPARATION_ANGLE + repetition * STEP_ANGLE)
        print(f"{name}: repetition {repetition} has {value:.6f}, expected {expected:.6f}")
        has_fault |= abs(value - expected) > 1e-9
sys.exit(1 if has_fault else 0)
