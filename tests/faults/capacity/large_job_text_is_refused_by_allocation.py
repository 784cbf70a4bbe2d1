# Bug 1143: fixed, slow
"""A worker refuses a job for 15 times the size of its text, although the parser touches only a part of that memory.

The job has 200,000 gates and three terms. Its text has 7 MB without white space, and 18.5 MB with an indentation of 4.
--control submits the first text, and otherwise the second is submitted.
"""

import json

from capacity_helpers import (
    IS_CONTROL,
    build_long_circuit_job,
    describe_result,
    exit_with_verdict,
    run_job,
    start_cluster,
)
from cluster_helpers import run_locally

MEMORY_MIB = 320
text = json.dumps(build_long_circuit_job(200_000), indent=None if IS_CONTROL else 4)
exit_code, _, peak_mib, _, errors = run_locally(text, "--threads", "1", "--memory", "2GiB")
assert exit_code == 0, errors
print(f"the text has {len(text)} bytes, and `run` has a peak resident size of {peak_mib} MiB")
with start_cluster(2, MEMORY_MIB) as cluster:
    result = run_job(cluster, text)[1]
    exit_with_verdict(
        result["state"] != "succeeded",
        f"on workers of {MEMORY_MIB} MiB, with a peak of {cluster.get_peak_mib('worker')} MiB, it is "
        f"{describe_result(result)}",
    )
