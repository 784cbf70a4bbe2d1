# Bug 442: fixed
"""Two etcd machines count as lost in a forced start, so their disks keep the identity marker, and later form a quorum.

They lack a delivered result. Their leader must confirm nothing, since a worker has seen that write, and delete no file.
"""

from catalog_helpers import wait_for_stored_catalog_version
from deployment_helpers import SETUP_TIMEOUT_SECONDS, Deployment, build_job, wait_until

with Deployment(5) as deployment:
    client = deployment.client
    for name in ("n1", "n2", "n3"):
        deployment.machines[name]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster()
    for name in ("n2", "n3", "n1"):
        deployment.stop_machine(name)
    assert deployment.start_machine("n1", "--force-new-cluster").returncode == 0
    assert wait_until(client.is_serving, SETUP_TIMEOUT_SECONDS)
    client.compute_results([build_job()])
    wait_for_stored_catalog_version(deployment, "n1", ["n4", "n5"])
    paths = list(deployment.directory.glob("data/*/*/files/*.terms"))
    for name in ("n1", "n4", "n5"):
        deployment.stop_machine(name)
    for name in ("n2", "n3", "n4", "n5"):
        deployment.start_machine(name)
    assert wait_until(
        lambda: (client.fetch_document("catalog", "status") or {}).get("is_behind"), SETUP_TIMEOUT_SECONDS
    )
    assert client.run_command("token", "issue", "user", retry_seconds=2).returncode == 1
    assert paths
    assert all(path.exists() for path in paths)
