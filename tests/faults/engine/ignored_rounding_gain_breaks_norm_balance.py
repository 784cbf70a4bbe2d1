# Bug 238: fixed
"""The retained and truncated squared norms of a 12x12 Hubbard job do not add up to the initial one.

With small time steps, rounded addends gain more norm than a step skips. Since bug 184 that gain is in no reported
figure. The sum exceeds the initial squared norm by up to 9e-5, five times `truncated_norm_squared`, and
`retained_norm_squared` alone exceeds it. `--control` uses a 6x6 torus, whose operator stays below 2^21 terms.
"""

import json
import os
import subprocess
import sys

# The time step and the step count.
CASES = ((0.002, 150), (0.001, 400))
MAX_RELATIVE_ERROR = 1e-10


def is_norm_balanced(time_step, step_count):
    extent = 6 if "--control" in sys.argv else 12
    job = {
        "model": {
            "type": "hubbard",
            "size": [extent, extent],
            "boundary": "periodic",
            "interaction": 4,
            "time_step": time_step,
            "steps": step_count,
        },
        "observable": {"quantity": "double_occupancy"},
        "truncation": {"cutoff": 1e-6},
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "2", "--memory", "2GiB"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=120,
        check=True,
    )
    step = json.loads(process.stdout)["points"][0]["steps"][-1]
    initial_norm = 3 / 16 / extent**2  # Each site has three strings with the magnitude 1 / (4 x site count).
    retained, truncated, damped = (
        step[f"{name}_norm_squared"] / initial_norm for name in ("retained", "truncated", "damped")
    )
    excess = retained + truncated + damped - 1
    print(f"time_step {time_step}: retained {retained:.9f}, truncated {truncated:.3g}, excess of the sum {excess:.3g}")
    return abs(excess) <= MAX_RELATIVE_ERROR


def main():
    failure_count = sum(not is_norm_balanced(*case) for case in CASES)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
