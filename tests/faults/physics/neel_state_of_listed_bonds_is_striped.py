# Bug 171: fixed
"""With `sites` and `bonds`, "neel" alternates by site index, so a square lattice of even width starts in stripes.

"neel" is the default of a Hubbard model, and `bonds` is the only way to give each bond its own factor. The same 2x4
lattice is run with `size` and with `bonds`, with identical Trotter layers. Both jobs exit with 0, and the values
differ. A refusal (exit code 2) also passes. With --control, the job with `bonds` lists its initial state.
"""

import json
import os
import subprocess
import sys

ROW_COUNT, COLUMN_COUNT = 2, 4
SITE_COUNT = ROW_COUNT * COLUMN_COUNT
BONDS = [[0, 1], [2, 3], [4, 5], [6, 7], [1, 2], [5, 6], [0, 4], [1, 5], [2, 6], [3, 7]]
SUBLATTICES = [sum(divmod(site, COLUMN_COUNT)) % 2 for site in range(SITE_COUNT)]
IS_CONTROL = "--control" in sys.argv


def run_job(model, **fields):
    """Return the last value, or None if the job is refused as invalid."""
    job = {"model": {**model, "time_step": 0.1, "steps": 5}, "truncation": {"cutoff": 1e-7}, **fields}
    command = [os.environ["PAULIMESH_BINARY"], "run", "-", "--json", "--quiet", "--threads", "2"]
    process = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True)
    if process.returncode == 2 and "bonds" in model and not IS_CONTROL:
        print("refused:", process.stderr.strip())
        return None
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)["points"][0]["values"][0][-1]


lattice, graph = {"size": [ROW_COUNT, COLUMN_COUNT]}, {"sites": SITE_COUNT, "bonds": BONDS}
hubbard, double_occupancy = {"type": "hubbard", "interaction": 4}, {"quantity": "double_occupancy", "site": 1}
occupations = {
    spin: [site for site in range(SITE_COUNT) if SUBLATTICES[site] == sublattice]
    for sublattice, spin in enumerate(("up", "down"))
}
heisenberg, energy = {"type": "heisenberg"}, {"quantity": "energy"}
graph_state = "".join(map(str, SUBLATTICES)) if IS_CONTROL else "neel"
cases = {
    "Hubbard double occupancy": (
        run_job(hubbard | lattice, observable=double_occupancy),
        run_job(hubbard | graph | ({"occupations": occupations} if IS_CONTROL else {}), observable=double_occupancy),
    ),
    "Heisenberg energy": (
        run_job(heisenberg | lattice, observable=energy, initial_states=["neel"]),
        run_job(heisenberg | graph, observable=energy, initial_states=[graph_state]),
    ),
}
for name, (expected, value) in cases.items():
    print(f"{name}: {expected} with size, {value} with bonds")
sys.exit(any(value is not None and abs(value - expected) > 1e-3 for expected, value in cases.values()))
