# Bug 204: fixed
"""`submit --output-directory` and `--wait` wait for the whole extension of a file's job, whose result they discard.

The manual says that they submit the file again. They do so only after the extension has ended, so a job of milliseconds
has no result for as long as that runs or is paused. With --control the extension is cancelled first.
"""

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

with LocalCluster() as cluster:
    path = cluster.write_job("quench.json", build_ising_job(3, size=(3, 3), checkpoint={"keep_operator": True}))
    assert cluster.run_command("submit", path, "--output-directory", "monday").returncode == 0
    job_id = cluster.run_json_command("jobs", "--json")["jobs"][0]["id"]
    job_id_of_wait = cluster.run_json_command("submit", path, "--wait", "--quiet", "--request-id", "night")["id"]
    exit_codes = []
    for extended_id, options in (
        (job_id, ["--output-directory", "tuesday"]),
        (job_id_of_wait, ["--wait", "--request-id", "night"]),
    ):
        cluster.run_json_command("extend", extended_id, "--repeat", 1_000_000)
        if IS_CONTROL:
            cluster.run_json_command("cancel", extended_id)
        exit_codes.append(cluster.run_command("submit", path, *options, timeout_seconds=12).returncode)
        # A worker is free for the file's job.
        assert cluster.run_command("submit", path, "--wait", timeout_seconds=12).returncode == 0
        cluster.run_command("cancel", extended_id)

report_verdict(exit_codes != [0, 0], f"exit codes of --output-directory and --wait (None: over 12 s): {exit_codes}")
