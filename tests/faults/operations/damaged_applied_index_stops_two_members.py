# Bug 449: fixed
"""With two etcd machines, a member with a raised applied index votes, and nothing is served.

It must stay out, and the remedy that it logs must keep the results.
"""

from deployment_helpers import Deployment, build_job, wait_until

with Deployment(2, etcd_count=2) as deployment:
    assert deployment.start_cluster(120)
    expected_points = deployment.client.compute_results([build_job()])
    deployment.stop_cluster()
    deployment.flip_bits("n1", b"consistent_index\0\0\0\0\0\0")
    for name in deployment.machines:
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(lambda: deployment.has_logged_vote("n1") or "skip all writes" in deployment.read_log("n1"), 120)
    assert not deployment.has_logged_vote("n1")
    deployment.stop_cluster()
    deployment.erase_etcd_data("n1")
    assert deployment.start_machine("n2", "--force-new-cluster").returncode == 0
    assert deployment.start_machine("n1").returncode == 0
    assert deployment.wait_for_vote("n1", 120)
    assert deployment.client.list_unreadable_results(expected_points, retry_seconds=100) == {}
