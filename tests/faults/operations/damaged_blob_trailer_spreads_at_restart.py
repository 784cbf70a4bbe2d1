# Bug 165: fixed
"""One flipped bit in the checksum trailer of a result, on one etcd member, destroys the result at a machine's restart.

A blob whose trailer lacks its magic number counts as an intact blob of 0.2.0. So the returning member's check accepts
the Raft leader, and the member copies its database. The two damaged members then outvote the intact one, which is
erased.

With --control, the bit flips in the blob's contents, which the checksum covers.
Imports deployment_helpers.py of faults/operations.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

RESULT_BLOB_PATTERN = rb"(?s)-result-[0-9a-f]{12}\.etcd\x10"
TRAILER_MAGIC_NUMBER = rb"\x5d\x2a\x4d\x18"

with Deployment() as deployment:
    assert deployment.start_cluster()
    client = deployment.client
    expected_points = client.compute_results([build_job()])
    deployment.append_log_entries(deployment.list_etcd_machines()[0], 16_000)
    damaged_name, restarted_name, intact_name = deployment.list_etcd_machines()
    suffix_pattern = rb".{100}" if IS_CONTROL else rb".*?" + TRAILER_MAGIC_NUMBER
    deployment.flip_bits(damaged_name, RESULT_BLOB_PATTERN + suffix_pattern)
    assert deployment.restart_machine(restarted_name)
    time.sleep(15)
    print("the intact member was erased:", deployment.read_log(intact_name).count("etcd_member_voting") > 1)
    # A new leader has no cached blobs.
    leader_name = client.fetch_document("workers")["leader"].removesuffix("-coordinator")
    deployment.kill_process(deployment.list_pids(leader_name)["coordinator"])
    time.sleep(1)
    wait_until(client.is_serving, 30)
    errors = client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(1 if errors else 0)
