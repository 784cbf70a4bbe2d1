# Bug 183: fixed
"""A plain 12x12 Hubbard job fails with "the rotations raised the squared norm", although nothing is wrong.

The jobs are lattice means on a torus, most with a weak second coupling, at cutoffs near 1e-7. Once the full operator
has 2^21 terms, orbit rounds round small addends by up to cutoff / 32. That changes the squared norm by more than the
check of bug 61 allows, and `run` exits with 1 and no values. 34befef computes all of them. Each job must succeed, and
the sum of its squared norms must stay within 1e-6. `--control` stops each job after one step, below 2^21 terms.
"""

import json
import math
import os
import subprocess
import sys

HUBBARD = {"type": "hubbard", "size": [12, 12], "boundary": "periodic", "interaction": 8}
ISING = {"type": "ising", "size": [16, 16], "boundary": "periodic", "field": [1, 0, 0.03]}
JOBS = [
    {
        "model": {**HUBBARD, "interaction": 2, "time_step": 0.025, "steps": 7, "order": 2},
        "observable": {"quantity": "double_occupancy"},
        "truncation": {"cutoff": 3e-7},
    },
    {
        "model": {**HUBBARD, "next_hopping": 0.1, "time_step": 0.02, "steps": 4},
        "observable": {"quantity": "double_occupancy"},
        "truncation": {"cutoff": 1e-7},
    },
    {
        "model": {**HUBBARD, "next_hopping": 0.01, "time_step": 0.02, "steps": 4},
        "observable": {"quantity": "double_occupancy"},
        "truncation": {"cutoff": 3e-8},
    },
    {
        "model": {**ISING, "time_step": 0.05, "steps": 5, "order": 2},
        "observable": {"quantity": "spin", "axis": "x"},
        "initial_states": ["neel"],
        "truncation": {"cutoff": 3e-8},
    },
]


def is_job_computed(job):
    if "--control" in sys.argv:
        job = {**job, "model": {**job["model"], "steps": 1}}
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2", "--memory", "2GiB"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=120,
    )
    if process.returncode != 0:
        print(f"{job['model']}: exit code {process.returncode}: {process.stderr.strip()}")
        return False
    point = json.loads(process.stdout)["points"][0]
    norms = [step["retained_norm_squared"] + step["truncated_norm_squared"] for step in point["steps"]]
    print(f"{job['model']}: values {point['values'][0]}, {point['steps'][-1]['term_count']} terms, norms {norms}")
    return all(math.isclose(norm, norms[0], rel_tol=1e-6) for norm in norms)


def main():
    failure_count = sum(not is_job_computed(job) for job in JOBS)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
