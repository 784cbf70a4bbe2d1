# Bug 231: fixed
"""After a deployment shrinks from five etcd machines to three, etcd keeps five voters, and tolerates no loss.

n4 and n5 are stopped and deleted from the file, and the others restart with it. The cluster must then serve without
n3. With --control, it has three machines from the start.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

MACHINE_COUNT = 3 if IS_CONTROL else 5

with Deployment(MACHINE_COUNT, MACHINE_COUNT) as deployment:
    assert deployment.start_cluster(120)
    expected_points = deployment.client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()
    deployment.machines = {name: deployment.machines[name] for name in ("n1", "n2", "n3")}
    deployment.write_file()
    print("all members vote:", deployment.start_cluster(120))
    wait_until(lambda: len(deployment.list_voter_names("n1")) == 3, 90)
    print("voters:", deployment.list_voter_names("n1"))
    deployment.kill_machines("n3")
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=60)
    print(f"unreadable results without n3: {errors}")
sys.exit(1 if errors else 0)
