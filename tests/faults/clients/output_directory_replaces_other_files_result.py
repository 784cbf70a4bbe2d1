# Bug 303: fixed
"""`submit --output-directory` replaces the succeeded result of another job file with the same name.

u4/job.json and u8/job.json are submitted in turn with one output directory. Afterwards the project is moved and
u4/job.json is edited, which must still replace the result.
"""

import json
import tempfile
from pathlib import Path

from client_helpers import LocalCluster, build_ising_job, report_verdict


def submit_file(project, name, repeat):
    (project / name).mkdir(parents=True, exist_ok=True)
    (project / name / "job.json").write_text(json.dumps(build_ising_job(repeat, size=(2, 2))))
    cluster.run_command("submit", project / name, "--output-directory", project / "results")
    return json.loads((project / "results/job.json").read_text())["id"]


with tempfile.TemporaryDirectory() as directory, LocalCluster() as cluster:
    project = Path(directory, "project")
    job_ids = [submit_file(project, "u4", 1), submit_file(project, "u8", 2)]
    job_ids.append(submit_file(project.rename(Path(directory, "moved")), "u4", 3))
report_verdict(not job_ids[0] == job_ids[1] != job_ids[2], f"the ids in the result file are {job_ids}")
