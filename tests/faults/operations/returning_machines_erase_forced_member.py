# Bug 2: fixed
"""Two machines that were given up return with their old disks, and the forced member's later results are erased.

After `--force-new-cluster` on n1, new results are delivered. n2 and n3 then boot while n1 is stopped for 15 s, and form
the previous cluster. n1 sees their quorum and deletes its member directory, although it has writes that they lack.
The results must be served, or n1 must keep them on its disk and stay out of the previous cluster. Joining that cluster
fails even if a renamed member directory still has them.

With --control, n1 keeps running while the two return.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def has_joined_previous_cluster():
    """Return whether n1 is a learner of n2's cluster, or serves a linearizable read that lacks the first job."""
    if deployment.is_learner("n1", "n2"):
        return True
    keys = deployment.read_etcd_keys("n1")
    return keys is not None and f"paulimesh/finished/{job_id}" not in keys


with Deployment(machine_count=4) as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    deployment.kill_machines("n2", "n3")
    time.sleep(6)
    deployment.stop_machine("n1")
    deployment.start_machine("n1", "--force-new-cluster")
    assert wait_until(client.is_serving, 40)
    expected_points = client.compute_results([build_job(seed, keeps_operator=False) for seed in range(3)])
    if not IS_CONTROL:
        deployment.stop_machine("n1")
    for name in ("n2", "n3"):
        deployment.start_machine(name)
    time.sleep(15)
    deployment.start_machine("n1")
    time.sleep(12)
    wait_until(client.is_serving, 30)
    errors = client.list_unreadable_results(expected_points, retry_seconds=5)
    job_id = next(iter(expected_points))
    has_joined = bool(errors and wait_until(has_joined_previous_cluster, 30))
    deployment.stop_machine("n1")
    has_record = deployment.has_job_record_on_disk("n1", job_id)
    print(
        f"n1 has joined the previous cluster: {has_joined}; its disk has the first job's record: {has_record}; "
        f"unreadable results: {errors}"
    )
sys.exit(1 if errors and (has_joined or not has_record) else 0)
