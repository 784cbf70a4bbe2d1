# Bug 9: fixed
"""One flipped bit in a record of 0.2.0 on one etcd member loses a delivered result in the rolling upgrade.

The record has no checksum, so the check before a rejoin accepts the Raft leader's database, although the other member
and the disk that is about to be erased both contradict it. The bit is in the name of the result's blob.

With --control, no bit flips.
"""

import os
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, build_job, wait_until

with Deployment(binary=os.path.abspath(os.environ["PAULIMESH_09DFCF8_BINARY"])) as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed) for seed in range(2)])
    leader, *followers = deployment.list_etcd_machines()
    deployment.append_log_entries(leader)
    if not IS_CONTROL:
        deployment.flip_bits(
            leader, rf'"name":"[0-9a-f]+-{next(iter(expected_points))}-result-[0-9a-f]+(?=\.etcd")'.encode()
        )
    for name in (*followers, leader):
        print(name, "votes after its upgrade:", deployment.restart_machine(name, binary=BINARY))
    wait_until(deployment.client.is_serving, 30)
    errors = deployment.client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(1 if errors else 0)
