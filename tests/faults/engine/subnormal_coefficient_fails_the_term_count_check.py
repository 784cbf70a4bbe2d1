# Bug 64: fixed
"""An observable term whose scaled coefficient underflows to 0 fails the job with an internal accounting error.

The observable is the sum of exp(-q) Z_q on an XY chain of 800 sites, which includes the coefficient 5e-324. The engine
halves it to 0, and orbit rounds treat a stored 0 as absent: "the operator has 50 terms; expected 51", exit code 1.
`--control` uses 700 sites, whose coefficients are all normal numbers.
"""

import json
import math
import os
import subprocess
import sys


def main():
    site_count = 700 if "--control" in sys.argv else 800
    job = {
        "model": {"type": "heisenberg", "size": [1, site_count], "coupling": [1, 1, 0], "time_step": 0.05, "steps": 3},
        "observable": [{"pauli": f"Z{site}", "coefficient": math.exp(-site)} for site in range(site_count)],
        "initial_states": ["0" * site_count],
        "truncation": {"cutoff": 1e-6},
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    value = json.loads(process.stdout)["points"][0]["values"][0][-1] if process.returncode == 0 else None
    expected = 1 / (1 - math.exp(-1))
    print(f"exit code {process.returncode}, value {value}, expected {expected} {process.stderr}")
    return 0 if value is not None and abs(value - expected) < 1e-3 else 1


if __name__ == "__main__":
    sys.exit(main())
