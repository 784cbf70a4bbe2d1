# Bug 175: fixed
"""The table that `run` prints on a terminal has ten fixed decimals, so an energy in joules is shown as 0.0000000000.

The JSON has the right value, 4e-21. With --control, the unit of energy is 1.
"""

import json
import os
import pty
import subprocess
import sys

unit = 1 if "--control" in sys.argv else 1e-21
model = {
    "type": "hubbard",
    "size": [1, 2],
    "hopping": unit,
    "interaction": 4 * unit,
    "time_step": 0.001 / unit,
    "steps": 1,
    "occupations": {"up": [0], "down": [0]},
}
job = json.dumps({"model": model, "observable": {"quantity": "energy"}, "truncation": {"cutoff": 0}})
master_descriptor, slave_descriptor = pty.openpty()
subprocess.run(
    [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet"], input=job.encode(), stdout=slave_descriptor, check=True
)
table = ""
while "succeeded" not in table:
    table += os.read(master_descriptor, 4096).decode()
value = next(float(line.split()[1]) for line in table.splitlines() if line.split()[:1] == ["1"])
print(f"{table}shown {value:g}, expected {4 * unit:g}")
sys.exit(0 if abs(value / (4 * unit) - 1) < 1e-3 else 1)
