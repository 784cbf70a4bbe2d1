# Bug 139: fixed
"""`submit` leaves a partial batch without naming a --request-id, so the repeated command creates duplicates.

1. A job of over 10 million points passes the client's validation, and only the coordinator rejects it.
2. Standard output is on a full disk, so the command gives up after the first job.
With --control the first batch has a job that the client rejects, and the second a working standard output.
"""

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

large_job = build_ising_job(1, (10, 10), [1e-3, 1e-4], parameters=[{"h": index / 1e5} for index in range(60_000)])
large_job["model"]["field"] = {"parameter": "h"}
large_job["observable"]["site"] = 1000 if IS_CONTROL else "all"

with LocalCluster() as cluster:

    def count_jobs(tag):
        return len(cluster.run_json_command("jobs", "--tag", tag)["jobs"])

    paths = [cluster.write_job(f"steps_{steps}.json", build_ising_job(steps)) for steps in (1, 2, 3)]
    invalid = cluster.run_command(
        "submit", *paths[:2], cluster.write_job("large.json", large_job), paths[2], "--tag", "invalid"
    )
    with open("/dev/null" if IS_CONTROL else "/dev/full", "w") as output:
        full = cluster.run_command("submit", *paths, "--tag", "full", stdout=output)
    invalid_count, full_count = count_jobs("invalid"), count_jobs("full")

report_verdict(
    invalid_count > 0 or (0 < full_count < 3 and "--request-id" not in full.stderr),
    f"invalid batch: exit code {invalid.returncode} {invalid.stderr.strip()[-110:]!r}, {invalid_count} of 4 jobs "
    f"submitted; "
    f"full disk: exit code {full.returncode} {full.stderr.strip()!r}, {full_count} of 3 jobs submitted",
)
