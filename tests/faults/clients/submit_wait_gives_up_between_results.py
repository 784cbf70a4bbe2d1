# Bug 142: fixed
"""`submit A B --wait` exits with 1 in an outage that starts between two results, although --wait outlasts outages.

Only the status requests after a job's first one are retried without limit. Here the outage starts while the first
result is being written to a slow pipe. `result ID --wait` and Python's `result()` give up likewise if they start during
an outage. With --control there is no outage.
"""

import select
import signal
import time

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

with LocalCluster() as cluster:
    paths = [cluster.write_job(f"steps_{steps}.json", build_ising_job(steps, (1, 4), 0)) for steps in (2000, 3)]
    process = cluster.start_command("submit", *paths, "--wait", "--quiet", "--timeout", 3)
    select.select([process.stdout], [], [], 60)  # The first result exceeds the pipe's buffer.
    if not IS_CONTROL:
        cluster.send_signal("coordinator", signal.SIGKILL)
    process.stdout.readline()
    time.sleep(6)
    cluster.start_processes()
    result_count = 1 + len(process.stdout.read().splitlines())
    exit_code, errors = process.wait(timeout=60), process.stderr.read()

report_verdict(
    exit_code != 0, f"submit --wait exits with {exit_code} after {result_count} of 2 results: {errors.strip()[:120]!r}"
)
