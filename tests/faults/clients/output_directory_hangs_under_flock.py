# Bug 202: fixed
"""`flock -n RESULTS paulimesh submit JOBS --output-directory RESULTS` never ends, and writes no result.

That line keeps cron from starting a batch twice. The fix of bug 40 takes a blocking flock on the output directory
itself, so the command waits, without a message, for the lock of its own parent. With --control, flock locks a file in
that directory instead.
"""

import os
import subprocess

from client_helpers import BINARY, IS_CONTROL, LocalCluster, build_ising_job, report_verdict

with LocalCluster() as cluster:
    path = cluster.write_job("jobs/quench.json", build_ising_job(3))
    output_directory = cluster.root / "results"
    output_directory.mkdir()
    lock_path = output_directory / "batch.lock" if IS_CONTROL else output_directory
    command = [BINARY, "submit", path.parent, "--output-directory", output_directory]
    completed = subprocess.run(
        ["flock", "-n", lock_path, "timeout", "25", *command],
        env={**os.environ, "PAULIMESH_CLUSTER": str(cluster.config_path)},
        capture_output=True,
        text=True,
    )
    states = [job["state"] for job in cluster.run_json_command("jobs", "--json")["jobs"]]
    has_result = (output_directory / path.name).exists()

report_verdict(
    completed.returncode != 0 or not has_result,
    f"exit code {completed.returncode} (124: killed after 25 s), job states {states}, result written: {has_result}, "
    f"standard error: {completed.stderr!r}",
)
