# Bug 1543: fixed
"""After a refused job is rolled back to an earlier refusal, each backup reports lost data and keeps the later state.

This is what remains of bug 1224. With --control, the job is restored from the later backup.
"""

import sys

from cluster_helpers import LocalCluster
from deployment_helpers import IS_CONTROL, Client, build_job

with LocalCluster("--workers", "2", "--threads", "1", "--memory", "300MiB") as cluster:
    client = Client(cluster.directory / "cluster.json")
    earlier_backup, later_backup = cluster.directory / "earlier", cluster.directory / "later"
    job_id = cluster.submit_job(build_job(steps=20, cutoff=1e-5, resources={"partitions": 1, "partition_capacity": 50}))
    assert cluster.wait_for_job(job_id, 60)["state"] == "refused"
    assert client.fetch_document("backup", earlier_backup)
    assert client.fetch_document("resume", job_id, "--partition-capacity", 200)
    assert cluster.wait_for_job(job_id, 60)["state"] == "refused"
    assert client.fetch_document("backup", later_backup)
    assert client.run_command("delete", job_id).returncode == 0
    assert client.fetch_document("restore", later_backup if IS_CONTROL else earlier_backup)
    backup = client.run_command("backup", later_backup)
    print(f"exit code {backup.returncode}: {backup.stderr}")
sys.exit(backup.returncode)
