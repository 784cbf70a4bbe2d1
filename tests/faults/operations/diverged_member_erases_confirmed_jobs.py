# Bug 176: fixed, slow
"""One flipped bit on one etcd member, while another machine is serviced, loses every job that is confirmed meanwhile.

The bit is in the creation revision of `paulimesh/leader`, which no checksum covers and every transaction compares. The
damaged member skips all later writes, which the other member confirms. The returning machine copies the damaged
member's database, and the two outvote the only member that has the writes, which is erased.

The leader writes through the member that answered its last read first. If that is the damaged one, nothing is
confirmed, so there are up to MAX_TRIAL_COUNT trials.

With --control, no bit flips. Imports deployment_helpers.py of faults/operations.
"""

import json
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

MAX_TRIAL_COUNT = 5
# The key and the first byte of `create_revision` in an mvccpb.KeyValue.
CREATE_REVISION_PATTERN = rb"(?s)paulimesh/leader\x10."


def select_raft_leader(deployment, name):
    member_id = deployment.call_etcd(name, "maintenance/status", {})["header"]["member_id"]
    deployment.call_etcd(deployment.list_etcd_machines()[0], "maintenance/transfer-leadership", {"targetID": member_id})
    return deployment.list_etcd_machines()[0] == name


def count_lost_results(deployment):
    assert deployment.start_cluster()
    client = deployment.client
    # The Raft leader supplies the snapshot.
    assert wait_until(lambda: select_raft_leader(deployment, "n2"), 20)
    deployment.append_log_entries("n2", 16_000)
    deployment.stop_machine("n3")
    expected_points = client.compute_results([build_job()])
    time.sleep(1)
    if not IS_CONTROL:
        deployment.flip_bits("n2", CREATE_REVISION_PATTERN)
    for seed in (1, 2, 3):
        process = client.run_command(
            "submit",
            "-",
            "--wait",
            "--quiet",
            input_text=json.dumps(build_job(seed)),
            retry_seconds=2,
            timeout_seconds=4,
        )
        if process.returncode != 0:
            print("the cluster confirms nothing more while its two members disagree")
            break
        newest_job_id = client.fetch_document("jobs")["jobs"][0]["id"]
        expected_points[newest_job_id] = json.loads(process.stdout)["points"]
    deployment.start_machine("n3")
    assert deployment.wait_for_vote("n3", 60)
    time.sleep(13)
    print("the intact member was erased:", deployment.read_log("n1").count("etcd_member_voting") > 1)
    leader_name = client.fetch_document("workers")["leader"].removesuffix("-coordinator")
    deployment.kill_process(deployment.list_pids(leader_name)["coordinator"])
    time.sleep(1)
    wait_until(client.is_serving, 30)
    errors = client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
    return len(errors)


for _ in range(1 if IS_CONTROL else MAX_TRIAL_COUNT):
    with Deployment() as trial_deployment:
        if count_lost_results(trial_deployment) > 0:
            sys.exit(1)
