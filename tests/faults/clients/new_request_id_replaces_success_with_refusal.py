# Bug 261: fixed
"""`--output-directory` with another `--request-id` replaces the only copy of a success by a refusal of the same text.

The first cluster is gone, as after a Slurm batch, and the second has less capacity. With --control it has the same.
"""

import json
import tempfile
from pathlib import Path

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

with tempfile.TemporaryDirectory() as directory:
    job_path, output_directory = Path(directory, "job.json"), Path(directory, "results")
    job_path.write_text(json.dumps(build_ising_job(8, size=(2, 5), cutoff=0)))
    states = []
    for request_id, options in (
        ("first", []),
        ("second", [] if IS_CONTROL else ["--worker-option=--index-ceiling=20000"]),
    ):
        with LocalCluster(options=options) as cluster:
            cluster.run_command("submit", job_path, "--output-directory", output_directory, "--request-id", request_id)
        states.append(json.loads((output_directory / "job.json").read_text())["state"])
assert states[0] == "succeeded"
report_verdict(states[1] != "succeeded", f"the states of the result file are {states}")
