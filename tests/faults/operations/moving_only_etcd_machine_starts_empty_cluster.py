# Bug 278: open, slow
"""An empty cluster starts if the role of the only etcd machine moves without its data.

The previous machine stays in the file as a worker, with its etcd data, although "a new cluster starts only if no
machine has etcd data". The script passes if the cluster has the jobs or does not serve. --control has three etcd
machines.
"""

import sys

from deployment_helpers import CONTROL_ROLES, IS_CONTROL, Deployment, build_job

with Deployment(3, 3 if IS_CONTROL else 1) as cluster:
    assert cluster.start_cluster(120), "precondition: the cluster does not start"
    expected_points = cluster.client.compute_results([build_job(0), build_job(1)])
    cluster.stop_machine("n1")
    cluster.machines["n1"]["roles"] = ["worker"]
    cluster.set_machine("n4", 4, CONTROL_ROLES)
    cluster.machines["n4"]["data_directory"] = "data-n4"  # Another machine has another disk.
    cluster.write_file()
    for name in ("n1", "n4"):
        cluster.start_machine(name)
    errors = cluster.wait_for_vote("n4", 60) and cluster.client.list_unreadable_results(expected_points, 20)
print(f"FAULT: {errors}" if errors else "OK: no empty cluster serves")
sys.exit(1 if errors else 0)
