# Bug 305: fixed, slow
"""`submit DIRECTORY --output-directory` exits at 10,000 active jobs, with a partial batch and without any result.

Status 429 is not retried, and results are collected only after the last submission. The only worker is drained until
the command has exited or 10,000 jobs are queued, in place of long jobs. --control has 9,999 files. The script
passes at the first result, since all would take over 20 minutes.
"""

import json
import subprocess
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, build_job, wait_until

FILE_COUNT = 9_999 if IS_CONTROL else 10_050
with Deployment(1, 1) as cluster:
    assert cluster.start_cluster(120), "precondition: the cluster does not start"
    client, directory = cluster.client, cluster.directory
    (directory / "jobs").mkdir()
    for index in range(FILE_COUNT):
        (directory / f"jobs/{index}.json").write_text(json.dumps(build_job(index, steps=1, keeps_operator=False)))
    client.run_command("drain", "n1")
    command = [BINARY, "submit", "jobs", "--output-directory", "results", "--quiet", "--cluster", client.config_path]
    with subprocess.Popen(command, cwd=directory) as process:
        try:

            def is_queue_full():
                return sum(client.fetch_document("workers")["job_counts"].values()) >= min(FILE_COUNT, 10_000)

            assert wait_until(is_queue_full, 400, 1), "precondition: the submissions are too slow"
            wait_until(lambda: process.poll() is not None, 5)
            client.run_command("undrain", "n1")
            assert wait_until(lambda: process.poll() is not None or any(directory.glob("results/*.json")), 60)
            exit_code = process.poll()
        finally:
            process.kill()
    result_count = len(list(directory.glob("results/*.json")))
print("FAULT:" if exit_code else "OK:", f"exit code {exit_code}, {result_count} of {FILE_COUNT} results")
sys.exit(1 if exit_code else 0)
