# Bug 8: fixed
"""One flipped bit in a key of one etcd database loses a delivered result.

A follower is paused while the log is truncated, and a bit flips in the key of a job's record on the Raft leader. The
follower receives that database as a snapshot. The machines then restart in turn, which erases the only intact copy.

With --control, no bit flips.
"""

import os
import signal
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed) for seed in range(2)])
    leader, lagging, intact = deployment.list_etcd_machines()
    os.kill(deployment.list_pids(lagging)["etcd"], signal.SIGSTOP)
    deployment.append_log_entries(leader, 16_000)
    if not IS_CONTROL:
        deployment.flip_bits(leader, b"paulimesh/finished/" + next(iter(expected_points)).encode())
    os.kill(deployment.list_pids(lagging)["etcd"], signal.SIGCONT)
    print(
        "the follower received a snapshot:",
        bool(wait_until(lambda: "applied snapshot" in deployment.read_log(lagging, f"{lagging}-etcd"), 20)),
    )
    time.sleep(3)
    for name in (intact, lagging, leader):
        print(name, "votes after its restart:", deployment.restart_machine(name))
    wait_until(deployment.client.is_serving, 30)
    errors = deployment.client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(1 if errors else 0)
