# Bug 280: fixed
"""The procedure "Use fewer etcd machines" of docs/operations.md loses the writes that the remaining member lacks.

n2 and n3 confirm a job and a revocation while n1 is stopped. The procedure must keep both, and the data of n2 and n3.
With --unordered it only stops all machines, as the manual used to say, and the script fails.
"""

import sys

from deployment_helpers import Deployment, build_job

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    token_id = client.fetch_document("token", "issue", "alice", "--json", retry_seconds=100)["id"]
    deployment.stop_machine("n1")
    assert client.run_command("token", "revoke", token_id, retry_seconds=100).returncode == 0
    expected_points = client.compute_results([build_job(keeps_operator=False)])

    if "--unordered" not in sys.argv:
        assert deployment.start_machine("n1").returncode == 0
        assert deployment.wait_for_vote("n1", 120)
        deployment.stop_machine("n3")
        client.submit_job(build_job(1, keeps_operator=False), retry_seconds=100)
    deployment.stop_cluster()
    for name in ("n2", "n3"):
        deployment.machines[name]["roles"] = ["worker"]
    deployment.write_file()
    assert deployment.start_machine("n1", "--force-new-cluster").returncode == 0
    for name in ("n2", "n3"):
        assert deployment.start_machine(name).returncode == 0

    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
    assert client.fetch_document("token", "list", retry_seconds=100)["tokens"] == []
    assert all(deployment.has_job_record_on_disk(name, *expected_points) for name in ("n2", "n3"))
