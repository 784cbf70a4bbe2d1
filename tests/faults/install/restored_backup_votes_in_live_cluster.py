# Bug 4: fixed
"""A backup that is restored on spare hosts votes in the live cluster's etcd, which then loses confirmed jobs.

The spare machines have other `host` values and new machine certificates of the same authority, as "Credentials" in
operations.md prescribes. Their deployment file names no original host, but their etcd members dial the peer URLs in
the backup, under the original member ids. The copy of n2 acknowledges writes while the original n2 is stopped.
No disk is lost or damaged. Control: the spare machines start with empty data directories.
"""

import json
import shutil
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as original, Deployment() as spare:
    assert original.start_cluster(), "the original cluster did not start"
    expected_points = original.client.compute_results([build_job(0, keeps_operator=False)])
    original.stop_cluster()
    shutil.rmtree(spare.directory / "credentials")
    shutil.copytree(
        original.directory / "credentials", spare.directory / "credentials", ignore=shutil.ignore_patterns("machines")
    )
    spare.write_file()
    if not IS_CONTROL:
        shutil.copytree(original.directory / "data", spare.directory / "data")

    # n2 stays stopped after the backup.
    for name in ("n1", "n3"):
        original.start_machine(name)
    assert wait_until(original.client.is_serving, 40), "n1 and n3 do not serve"
    for name in spare.machines:
        spare.start_machine(name)
    time.sleep(8)

    status = original.call_etcd("n1", "maintenance/status", {})
    leader, follower = ("n1", "n3") if status.get("leader") == status["header"]["member_id"] else ("n3", "n1")
    original.stop_machine(follower)
    confirmed_count = 0
    for seed in range(1, 4):
        process = original.client.run_command(
            "submit", "-", "--json", input_text=json.dumps(build_job(seed, keeps_operator=False)), retry_seconds=8
        )
        if process.returncode != 0:
            break
        job_id = json.loads(process.stdout)["id"]
        expected_points[job_id] = original.client.fetch_document("result", job_id, "--wait", "--quiet")["points"]
        confirmed_count += 1

    original.stop_machine(leader)
    spare.stop_cluster()
    for name in ("n2", follower):
        original.start_machine(name)
    wait_until(original.client.is_serving, 30)
    original.start_machine(leader)
    original.wait_for_vote(leader)
    wait_until(original.client.is_serving, 20)
    errors = original.client.list_unreadable_results(expected_points)
    print(f"{confirmed_count} results were delivered while only {leader} of the three etcd machines ran")
    print(f"{len(errors)} of {len(expected_points)} results are unreadable with all three machines up: {errors}")
    sys.exit(1 if errors or confirmed_count else 0)
