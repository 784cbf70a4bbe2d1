# Bug 244: fixed
"""`submit --wait` with several files waits for a whole extension that begins while it waits for an earlier file.

With --control, the job is not extended.
"""

import subprocess

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict, wait_until

with LocalCluster() as cluster:
    long_path = cluster.write_job("long.json", build_ising_job(1_000_000, size=(3, 3)))
    short_path = cluster.write_job("short.json", build_ising_job(3, size=(3, 3), checkpoint={"keep_operator": True}))
    process = cluster.start_command("submit", long_path, short_path, "--wait", "--quiet")

    def find_job_id(name, state):
        jobs = cluster.run_json_command("jobs", "--json", "--name", name, "--state", state)["jobs"]
        return jobs and jobs[0]["id"]

    short_id = wait_until(lambda: find_job_id("short", "succeeded"), 30)
    if not IS_CONTROL:
        cluster.run_json_command("extend", short_id, "--repeat", 1_000_000)
    cluster.run_json_command("cancel", find_job_id("long", "active"))
    try:
        process.communicate(timeout=12)
        has_exited = True
    except subprocess.TimeoutExpired:
        process.kill()
        has_exited = False

report_verdict(not has_exited, f"submit has exited within 12 s of the first job's end: {has_exited}")
