# Bug 53: fixed
"""`export --previous`, which docs/commands.md and CHANGELOG.md describe, does not exist.

After a refused extension, plain `export` writes the refused operator, so the command line cannot read the operator of
the earlier success at all. With --control the operator is read through the HTTP API's `previous=true`.
"""

import json

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

with LocalCluster() as cluster:
    job = build_ising_job(2, checkpoint={"keep_operator": True}, resources={"partitions": 1, "partition_capacity": 150})
    job_id = cluster.submit_file(cluster.write_job("job.json", job))
    assert cluster.run_json_command("result", job_id, "--wait", "--quiet")["state"] == "succeeded"
    expected_terms = sorted(cluster.run_json_command("export", job_id)["terms"])
    cluster.run_json_command("extend", job_id, "--repeat", 20)
    assert cluster.run_json_command("result", job_id, "--wait", "--quiet")["state"] == "refused"
    plain_term_count = len(cluster.run_json_command("export", job_id)["terms"])
    if IS_CONTROL:
        status, body = cluster.send_with_retries(0, "GET", f"/v1/jobs/{job_id}/operator?previous=true")
        report_verdict(
            sorted(json.loads(body)["terms"]) != expected_terms, f"HTTP status {status} with the earlier operator"
        )
    completed = cluster.run_command("export", job_id, "--previous")

report_verdict(
    completed.returncode != 0 or sorted(json.loads(completed.stdout)["terms"]) != expected_terms,
    f"the earlier operator has {len(expected_terms)} terms, plain `export` writes {plain_term_count}; "
    f"`export --previous` exits with {completed.returncode}: {completed.stderr.strip()!r}",
)
