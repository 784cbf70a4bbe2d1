# Bug 1501: fixed, slow
"""A quench with many initial states is refused for memory under the default rule, although single gates fit.

The layer rule's sweep keeps 8 bytes for each state and each term with a value. That cache is charged as required
memory, and is never evicted. `--control` sets `"rule": "gates"`.
"""

import json
import os
import random

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict
from cluster_helpers import run_locally

STATE_COUNT = 20000
MEMORY = os.environ.get("PAULIMESH_RUN_MEMORY", "260MiB")

generator = random.Random(0)
occupations = [{spin: generator.sample(range(36), 18) for spin in ("up", "down")} for _ in range(STATE_COUNT)]
job = {
    "model": {
        "type": "hubbard",
        "size": [6, 6],
        "interaction": 4,
        "time_step": 0.025,
        "steps": 30,
        "occupations": occupations,
    },
    "observable": {"quantity": "spin", "site": [3, 3]},
    "truncation": {"cutoff": 9e-7, **({"rule": "gates"} if IS_CONTROL else {})},
}
_, _, peak_mib, output, errors = run_locally(job, "--threads", "2", "--memory", MEMORY, timeout_seconds=300)
assert output, f"precondition: the job has a result: {errors}"
result = json.loads(output)
exit_with_verdict(result["state"] != "succeeded", f"resident peak {peak_mib} MiB; {describe_result(result)}")
