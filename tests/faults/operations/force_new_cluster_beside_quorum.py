# Bug 6: fixed
"""`--force-new-cluster` is accepted while the other two etcd members have a quorum, and confirmed jobs are then lost.

The command is repeated on a healthy cluster, as from the shell's history after a recovery. The supervisor does not
ask its peers, so two etcd clusters answer at the coordinators' three endpoints. Jobs are then submitted, and the
machines restart in turn without the option. The forced `machine start` must be refused with a non-zero exit code, n2
and n3 must keep their cluster, n1 must return to it after a plain start, and every confirmed job must still exist.

With --control, the machine restarts without the option.
"""

import json
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(machine_count=4) as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    job_ids = list(client.compute_results([build_job(seed) for seed in range(2)]))
    deployment.stop_machine("n1")
    start = deployment.start_machine("n1", *([] if IS_CONTROL else ["--force-new-cluster"]))
    print("machine start: exit code", start.returncode)
    is_force_accepted = not IS_CONTROL and start.returncode == 0
    has_kept_cluster = bool(
        wait_until(
            lambda: all(
                deployment.can_read_job_record(name, job_ids[0])
                and {"n2", "n3"} <= set(deployment.list_voter_names(name))
                for name in ("n2", "n3")
            ),
            20,
        )
    )
    if start.returncode != 0:
        deployment.start_machine("n1")
    failure_count, deadline = 0, time.monotonic() + 25
    while time.monotonic() < deadline:
        process = client.run_command(
            "submit", "-", "--json", input_text=json.dumps(build_job(len(job_ids))), retry_seconds=1
        )
        failure_count += process.returncode != 0
        if process.returncode == 0:
            job_ids.append(json.loads(process.stdout)["id"])
        time.sleep(0.2)
    print(f"{len(job_ids)} submissions were confirmed, and {failure_count} failed")
    voter_names = {name: deployment.list_voter_names(name) for name in ("n1", "n2", "n3")}
    has_one_cluster = all(names == ["n1", "n2", "n3"] for names in voter_names.values())
    print(f"n2 and n3 have kept their cluster: {has_kept_cluster}; the voters that each member lists: {voter_names}")
    for name in ("n1", "n2", "n3"):
        deployment.stop_machine(name)
        deployment.start_machine(name)
        print(name, "votes:", bool(deployment.wait_for_vote(name, 20)))
    listing = wait_until(lambda: client.fetch_document("jobs", "--all", retry_seconds=1), 30)
    lost_ids = set(job_ids) - {status["id"] for status in listing["jobs"]} if listing else job_ids
    print(
        f"the forced start was accepted: {is_force_accepted}; the cluster serves: {bool(listing)}; "
        f"{len(lost_ids)} of {len(job_ids)} confirmed jobs are missing"
    )
sys.exit(1 if is_force_accepted or not has_kept_cluster or not has_one_cluster or lost_ids else 0)
