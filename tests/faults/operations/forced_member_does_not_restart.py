# Bug 12: fixed
"""After `--force-new-cluster`, the only etcd member never starts again while the lost machines are absent.

docs/operations.md ("Two etcd machines are lost") says to return to the service once the member votes. That is a
`machine stop` and a plain `machine start`. The supervisor then waits for a majority of the three configured machines,
although the member is the only one of its cluster, and all requests get status 503 until a replacement exists.

With --control, the machine is not restarted.
"""

import shutil
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(machine_count=4) as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed, keeps_operator=False) for seed in range(2)])
    time.sleep(1)
    deployment.kill_machines("n2", "n3")
    for name in ("n2", "n3"):
        shutil.rmtree(deployment.get_machine_directory(name))

    deployment.stop_machine("n1")
    assert deployment.start_machine("n1", "--force-new-cluster").returncode == 0
    assert deployment.wait_for_vote("n1")
    assert wait_until(deployment.client.is_serving, 40)
    assert not deployment.client.list_unreadable_results(expected_points, retry_seconds=5)
    print("the forced member serves all results")

    if not IS_CONTROL:
        deployment.stop_machine("n1")
        assert deployment.start_machine("n1").returncode == 0
    is_serving = bool(wait_until(deployment.client.is_serving, 45))
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=5)
    print("last line of the supervisor's log:", deployment.read_log("n1").splitlines()[-1])
    print(f"serves within 45 s: {is_serving}; unreadable results: {errors}")
sys.exit(1 if errors else 0)
