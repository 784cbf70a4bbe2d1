# Bug 421: fixed
"""Beside a strong bond, `fermi_sea` fills one arbitrary orbital of an exactly degenerate Fermi level.

The lattice is bipartite and half filled, so the equal mixture has the density 0.5 on every site.
With --control the bond's factor is 1e3.
"""

import json
import os
import subprocess
import sys

max_error = 0
for strong_bond, factor in (([6, 10], 1e7), ([1, 2], 1e9), ([13, 14], 1e11), ([10, 11], 1e12)):
    factor = 1e3 if "--control" in sys.argv else factor
    pairs = [[site, site + 1] for site in range(16) if site % 4 < 3] + [[site, site + 4] for site in range(12)]
    model = {
        "type": "hubbard",
        "sites": 16,
        "bonds": [[*pair, factor if pair == strong_bond else 1] for pair in pairs],
        "interaction": 0,
        "time_step": 1e-3,
        "steps": 1,
        "output_steps": [0],
        "occupations": {"fermi_sea": {"up": 8, "down": 0}},
    }
    job = {"model": model, "observables": [{"quantity": "density", "site": "all"}], "truncation": {"cutoff": 0}}
    output = subprocess.check_output(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet"], input=json.dumps(job), text=True
    )
    error = max(abs(point["values"][0][0] - 0.5) for point in json.loads(output)["points"])
    print(f"bond {strong_bond} with factor {factor:g}: a density differs from 0.5 by {error:.1e}")
    max_error = max(max_error, error)
print("FAULT" if max_error > 1e-3 else "OK")
sys.exit(int(max_error > 1e-3))
