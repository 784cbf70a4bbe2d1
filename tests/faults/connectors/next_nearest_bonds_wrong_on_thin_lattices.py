# Bug 85: fixed
"""`next_coupling` gives no bonds on a cubic or triangular lattice of one row, and repeats the bonds of a ring of 3.

The manual defines next-nearest neighbors by the second-smallest distance, and allows one bond for two sites. With
`next_coupling` 4 and no other term, the energy of the all-up state is the bond count. Only the ring of 3 may be
rejected as invalid input instead. With --control, the lattices are a square chain of 6 sites and a ring of 5.
"""

import json
import os
import subprocess
import sys

if "--control" in sys.argv:
    cases = [({"size": [1, 6]}, 6, 4), ({"size": [1, 5], "boundary": "periodic"}, 5, 5)]
else:
    cases = [
        ({"size": [1, 1, 6]}, 6, 4),
        ({"size": [1, 6], "lattice": "triangular"}, 6, 4),
        ({"size": [1, 3], "boundary": "periodic"}, 3, 0),
    ]
mismatch_count = 0
for lattice, site_count, expected_bond_count in cases:
    job = {
        "model": {"type": "heisenberg", **lattice, "coupling": 0, "next_coupling": 4, "time_step": 0.1, "steps": 1},
        "initial_states": ["0" * site_count],
        "observable": {"quantity": "energy"},
        "truncation": {"cutoff": 0},
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    if process.returncode != 0:
        is_rejection_allowed = site_count == 3 and process.returncode == 2
        mismatch_count += not is_rejection_allowed
        print(f"{lattice}: exit code {process.returncode}: {process.stderr.strip()}")
        continue
    bond_count = json.loads(process.stdout)["points"][0]["values"][0][0]
    mismatch_count += bond_count is None or abs(bond_count - expected_bond_count) > 1e-9
    print(f"{lattice}: {bond_count} next-nearest bonds, expected {expected_bond_count}")
sys.exit(1 if mismatch_count else 0)
