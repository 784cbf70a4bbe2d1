# Bug 2: fixed
"""A restart in turn erases every etcd member that holds the cluster's data, after one start with the wrong directory.

The cluster is started once with an empty `data_directory` on its three etcd machines (a typing error in `defaults`, or
a volume that is not mounted), and the operator creates an empty cluster. The operator then corrects the file and
restarts the machines in turn, waiting for `etcd_member_voting` as docs/operations.md prescribes. Each supervisor sees a
quorum of the empty cluster, deletes its intact member directory and joins it. All jobs, results and tokens are lost for
good.

With --control, all machines are stopped before the first starts with the corrected file.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment() as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed) for seed in range(3)])
    deployment.stop_cluster()

    deployment.defaults["data_directory"] = "dta"
    deployment.write_file()
    assert deployment.initialize_cluster("n1").returncode == 0
    print("the cluster serves from the empty directories:", deployment.start_cluster(20))
    wrong_path = deployment.path.with_name("wrong.json")
    wrong_path.write_text(deployment.path.read_text())
    if IS_CONTROL:
        deployment.stop_cluster()

    deployment.defaults["data_directory"] = "data"
    deployment.write_file()
    for name in deployment.machines:
        deployment.stop_machine(name, path=wrong_path)
        deployment.start_machine(name)
        print(name, "votes:", bool(deployment.wait_for_vote(name, 1 if IS_CONTROL else 15)))

    # A full restart on the correct directories shows that the loss is permanent.
    deployment.stop_cluster()
    deployment.start_cluster()
    errors = deployment.client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(1 if errors else 0)
