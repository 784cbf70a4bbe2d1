# Bug 580: fixed
"""A job is backed up and extended, and then all copies of its new operator are destroyed.

The next backup fails, and recommends `--exclude`. That option deleted the job's earlier result and operator from the
backup, although the cluster no longer has them.
"""

import shutil

from deployment_helpers import Deployment, build_job, wait_until

WORKER_NAMES = ("n2", "n3")

with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster(120)
    client, backup_directory = deployment.client, deployment.directory / "backup"
    expected_points = client.compute_results([build_job()])
    (job_id,) = expected_points
    expected_terms = sorted(client.fetch_document("export", job_id)["terms"])
    assert client.fetch_document("backup", backup_directory)["job_count"] == 1
    assert client.fetch_document("extend", job_id, "--repeat=5")
    assert client.fetch_document("result", job_id, "--wait", "--quiet")

    deployment.kill_machines(*WORKER_NAMES)
    for name in WORKER_NAMES:
        deployment.stop_machine(name)
        shutil.rmtree(deployment.get_machine_directory(name) / name)
        deployment.start_machine(name)
    assert wait_until(lambda: client.fetch_document("status", job_id)["lost_data"] == ["operator"], 120)
    process = client.run_command("backup", backup_directory)
    assert f"--exclude {job_id}" in process.stderr, process
    assert client.fetch_document("backup", backup_directory, "--exclude", job_id)

    assert client.run_command("delete", job_id).returncode == 0
    summary = client.fetch_document("restore", backup_directory, retry_seconds=60)
    assert summary["job_count"] == 1, f"the backup no longer has the job: {summary}"
    assert not (errors := client.list_unreadable_results(expected_points, retry_seconds=60)), errors
    assert sorted(client.fetch_document("export", job_id, retry_seconds=60)["terms"]) == expected_terms
