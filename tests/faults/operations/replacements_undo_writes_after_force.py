# Bug 1: fixed
"""Every job that is confirmed after `--force-new-cluster` disappears when the two replacement machines join.

The etcd machines lose power 3 s after the last write, and two do not return. The operator follows "Two etcd machines
are lost" in docs/operations.md. etcd drops the survivor's last log entry, whose commit index was not synced, although
its database has applied it. The replacements replay the log without that entry, so the conditions of all later
transactions fail on them. They then outvote the survivor, which is evicted as damaged and erased. A cluster that has
written over 10,000 log entries sends a snapshot instead, and is not affected.

With --control, the survivor is stopped with `machine stop` instead of losing power.
"""

import shutil
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(machine_count=4) as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    time.sleep(8)  # etcd's own entries after a first start, such as the cluster version, must not be the last ones.
    survivor, *lost_names = deployment.list_etcd_machines()
    earlier_points = client.compute_results([build_job(seed, keeps_operator=False) for seed in range(2)])
    time.sleep(3)
    deployment.kill_machines(*lost_names, *([] if IS_CONTROL else [survivor]))
    time.sleep(1)
    for name in lost_names:
        shutil.rmtree(deployment.get_machine_directory(name))

    deployment.stop_machine(survivor)
    assert deployment.start_machine(survivor, "--force-new-cluster").returncode == 0
    assert wait_until(client.is_serving, 40)
    later_points = client.compute_results([build_job(seed, keeps_operator=False) for seed in range(2, 7)])
    print(
        "unreadable results before the replacements start:",
        client.list_unreadable_results(earlier_points | later_points),
    )
    for name in lost_names:
        deployment.start_machine(name)
        assert deployment.wait_for_vote(name)
    time.sleep(20)
    print(
        "unreadable results 20 s after they vote:", len(client.list_unreadable_results(earlier_points | later_points))
    )
    # "Return to the service". The leader may have answered from its memory until now.
    deployment.restart_machine(survivor)
    time.sleep(5)
    wait_until(client.is_serving, 30)
    earlier_errors, later_errors = map(client.list_unreadable_results, (earlier_points, later_points))
    print(
        f"unreadable results from before the power loss: {len(earlier_errors)} of {len(earlier_points)}; "
        f"from after the recovery: {len(later_errors)} of {len(later_points)}: {later_errors}"
    )
sys.exit(1 if earlier_errors or later_errors else 0)
