# Bug 314: fixed
"""`jobs` ignores an empty --until, --since, --state or --user, and lists every job with exit code 0.

A cleanup script with an unset variable, `jobs --all --until "$CUTOFF" | jq ... | xargs paulimesh delete`, therefore
deletes all results. An empty --tag and any other invalid date or state give exit code 2. --control sets the values.
"""

import json

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

FILTERS = {"--since": "2099-01-01", "--state": "failed", "--user": "bob", "--until": "2020-01-01"}

with LocalCluster() as cluster:
    path = cluster.write_job("job.json", build_ising_job(2))
    job_id = cluster.submit_file(path, "--wait", "--user", "alice")
    listed_ids = {}
    for option, value in FILTERS.items():
        process = cluster.run_command("jobs", "--all", option, value if IS_CONTROL else "")
        listed_ids[option] = [job["id"] for job in json.loads(process.stdout)["jobs"]] if process.stdout else []
    if listed_ids["--until"]:
        cluster.run_command("delete", *listed_ids["--until"])
    exit_code = cluster.run_command("result", job_id).returncode
report_verdict(any(listed_ids.values()), f"listed {listed_ids}; after the cleanup `result` has exit code {exit_code}")
