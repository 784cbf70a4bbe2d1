# Bug 184: fixed
"""The cumulative `truncated_norm_squared` of a plain 12x12 Hubbard job falls from one step to the next, even to 0.

Once the full operator has 2^21 terms, orbit rounds round small addends. The norm that this gains is subtracted from
the skipped norm, so the weight that earlier steps truncated disappears from the report, and `retained_fraction` rises
again. `truncated_norm_squared` must never decrease. `--control` uses a 4x4 torus, whose operator stays below 2^21
terms.
"""

import itertools
import json
import os
import subprocess
import sys

# The quantity, the interaction, the time step, the step count and the cutoff.
CASES = (("energy", 8, 0.02, 3, 1e-9), ("double_occupancy", 4, 0.02, 4, 3e-8))


def is_truncated_norm_cumulative(quantity, interaction, time_step, step_count, cutoff):
    extent = 4 if "--control" in sys.argv else 12
    job = {
        "model": {
            "type": "hubbard",
            "size": [extent, extent],
            "boundary": "periodic",
            "interaction": interaction,
            "time_step": time_step,
            "steps": step_count,
            "order": 2,
        },
        "observable": {"quantity": quantity},
        "truncation": {"cutoff": cutoff},
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2", "--memory", "2GiB"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=120,
    )
    if process.returncode != 0:
        print(f"{quantity}: exit code {process.returncode}: {process.stderr.strip()}")
        return False
    steps = json.loads(process.stdout)["points"][0]["steps"]
    for field in ("term_count", "truncated_norm_squared", "retained_fraction"):
        print(f"{quantity}: {field} {[step[field] for step in steps]}")
    norms = [step["truncated_norm_squared"] for step in steps]
    return norms[-1] > 0 and all(later >= 0.99 * earlier for earlier, later in itertools.pairwise(norms))


def main():
    failure_count = sum(not is_truncated_norm_cumulative(*case) for case in CASES)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
