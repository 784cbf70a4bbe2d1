# Bug 313: fixed
"""`submit --output-directory` replaces the result of another pipe, or the refusal of another job file.

Each pair of jobs has one file name and one output directory. The second command must be refused, and a repetition of
the first must not be.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from client_helpers import LocalCluster, build_ising_job, report_verdict


def submit_pipe(directory, repeat):
    with subprocess.Popen(["echo", json.dumps(build_ising_job(repeat, size=(2, 2)))], stdout=subprocess.PIPE) as source:
        process = cluster.run_command("submit", "/dev/stdin", "--output-directory", directory, stdin=source.stdout)
    return process.returncode, json.loads((directory / "stdin").read_text())["id"]


def submit_refused_file(directory, repeat):
    path = directory / str(repeat) / "job.json"
    path.parent.mkdir(exist_ok=True)
    job = build_ising_job(repeat, size=(3, 3)) | {"resources": {"partitions": 1, "partition_capacity": 2}}
    path.write_text(json.dumps(job))
    process = cluster.run_command("submit", path, "--output-directory", directory)
    return process.returncode, json.loads((directory / "job.json").read_text())["id"]


failures = []
with tempfile.TemporaryDirectory() as root, LocalCluster() as cluster:
    for submit_job, exit_code in [(submit_pipe, 0), (submit_refused_file, 3)]:
        outcomes = [submit_job(Path(root), repeat) for repeat in (3, 4, 3)]
        job_id = outcomes[0][1]
        if outcomes != [(exit_code, job_id), (2, job_id), (exit_code, job_id)]:
            failures.append((submit_job.__name__, outcomes))
report_verdict(bool(failures), f"unexpected exit codes and ids in the result file: {failures}")
