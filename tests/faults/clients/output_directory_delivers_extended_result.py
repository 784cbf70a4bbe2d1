# Bug 42: fixed
"""`submit --output-directory` writes the result of another job text if the job was extended since.

The request id depends only on the file's name and text, so an unchanged file with 3 steps reattaches to the job that
`extend` has turned into one with 8 steps. The command writes that result, reports success, and skips the file from then
on. With --control the job is not extended.
"""

import json

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

with LocalCluster() as cluster:
    path = cluster.write_job("quench.json", build_ising_job(3, checkpoint={"keep_operator": True}))
    expected = cluster.run_json_command("run", path, "--quiet")["points"]
    assert cluster.run_command("submit", path, "--output-directory", "monday").returncode == 0
    job_id = json.loads((cluster.root / "monday/quench.json").read_text())["id"]
    if not IS_CONTROL:
        cluster.run_json_command("extend", job_id, "--repeat", 8)
        cluster.run_json_command("result", job_id, "--wait", "--quiet")
    completed = cluster.run_command("submit", path, "--output-directory", "tuesday")
    result_path = cluster.root / "tuesday/quench.json"
    actual = json.loads(result_path.read_text())["points"] if result_path.exists() else None

if actual is None:
    report_verdict(
        completed.returncode == 0, f"exit code {completed.returncode} without a result file: {completed.stderr}"
    )
report_verdict(
    actual != expected,
    f"exit code {completed.returncode}; the job file has 3 steps and the last value {expected[0]['values'][0][-1]}, "
    f"the written result has {len(actual[0]['steps'])} steps and the last value {actual[0]['values'][0][-1]}",
)
