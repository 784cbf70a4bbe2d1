# Bug 388: fixed
"""A damaged `consistent_index` in one member's database stops the cluster at a cold start.

The member votes, but applies no entry. It must be replaced, and then have the record of a new job.
"""

from deployment_helpers import Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job()])
    for name in ("n3", "n2", "n1"):
        deployment.stop_machine(name)
    deployment.flip_bits("n1", b"consistent_index\0\0\0\0\0\0")
    assert deployment.start_cluster(120), "the cluster does not serve"
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
    (job_id,) = client.compute_results([build_job(1)])
    assert wait_until(lambda: deployment.can_read_job_record("n1", job_id), 120)
