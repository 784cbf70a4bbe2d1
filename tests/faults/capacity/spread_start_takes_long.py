# Bug 496: fixed, slow
"""A 7-qubit job with two workers stays at layer 0. The optional argument is its number of repetitions.

Its first step must end within 15 s (it takes 1 s with one worker). `--control` uses one worker.
"""

import sys
import time
from pathlib import Path

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster
from cluster_helpers import wait_until

REPEAT = int(sys.argv[-1]) if sys.argv[-1].isdigit() else 1500

with start_cluster(2, 400) as cluster:
    job = build_chain_job(7, REPEAT, 1e-9, resources={"workers": 1 if IS_CONTROL else 2})
    job_id, start_time = cluster.submit_job(job), time.monotonic()
    has_advanced = wait_until(lambda: cluster.get_status(job_id)["layer"] > 0, 15)
    seconds, status = time.monotonic() - start_time, cluster.get_status(job_id)
    worker_pids = [pid for name, pid in cluster.pids.items() if name.startswith("worker")]
    cpu_seconds = [int(Path(f"/proc/{pid}/stat").read_text().split()[13]) / 100 for pid in worker_pids]
exit_with_verdict(
    not has_advanced,
    f"after {seconds:.0f} s and {cpu_seconds} CPU s: {status['state']}, layer {status['layer']}; {status['message']}",
)
