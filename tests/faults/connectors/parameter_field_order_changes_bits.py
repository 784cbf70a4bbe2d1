# Bug 65: fixed
"""The order of the fields in `parameters` changes values, gradients and `operator_digest`.

An angle with three or more parameters is summed in the order of the first point's fields. With --control, each angle
has at most two parameters.
"""

import itertools
import json
import os
import subprocess
import sys

VALUES = {"theta": 0.1, "phi": 0.2, "delta": 0.3}
summed_names = ["theta", "phi"] if "--control" in sys.argv else list(VALUES)
gates = [
    {"pauli": "Y0", "angle": {"parameters": dict.fromkeys(summed_names, 1)}},
    {"pauli": "Z0", "parameter": "phi"},
    {"pauli": "X0", "parameter": "delta", "scale": 2},
]
distinct_points = {}
for names in itertools.permutations(VALUES):
    job = {
        "qubits": 1,
        "circuit": {"gates": gates},
        "parameters": [{name: VALUES[name] for name in names}],
        "gradient": True,
        "initial_states": ["0"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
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
    (point,) = json.loads(output)["points"]
    distinct_points.setdefault(json.dumps(point, sort_keys=True), (names, point))
for names, point in distinct_points.values():
    print(
        f"order {names}: value {point['values'][0][0]!r}, derivative by phi {point['gradients'][0]['phi']!r}, "
        f"operator_digest {point['operator_digest']}"
    )
sys.exit(0 if len(distinct_points) == 1 else 1)
