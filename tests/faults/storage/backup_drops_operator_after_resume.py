# Bug 1021: fixed
"""After the `resume` that the error message recommends, the next backup deletes the last copy of a previous result.

A job is extended and cancelled, so its success is a previous result. The backup has it, and both workers lose their
disks. A resumed job is active or cancelled, and has no such operator.
"""

import shutil
import sys

from deployment_helpers import Deployment, build_job, wait_until

# Without a cutoff no term vanishes, so the extension is still active at each `cancel`.
JOB = build_job(
    cutoff=0,
    model={"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.05, "steps": 4},
    observable={"quantity": "spin", "site": 0},
)

with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    client, backup_directory = deployment.client, deployment.directory / "backup"
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster(120)
    (job_id,) = client.compute_results([JOB])
    process = client.run_command("extend", job_id, "--repeat", 1_000_000)
    assert process.returncode == 0, process.stderr
    assert client.run_command("cancel", job_id).returncode == 0
    expected_terms = sorted(client.fetch_document("export", job_id, "--previous")["terms"])
    assert expected_terms
    assert client.run_command("backup", backup_directory).returncode == 0
    backup_paths = list(backup_directory.glob(f"*{job_id}*"))
    assert backup_paths
    for name in ("n2", "n3"):
        deployment.stop_machine(name)
        shutil.rmtree(deployment.get_machine_directory(name))
    for name in ("n2", "n3"):  # An earlier start could repair the first copy from the second.
        deployment.start_machine(name)
    assert wait_until(lambda: (client.fetch_document("status", job_id) or {}).get("lost_data"), 120)
    assert client.run_command("resume", job_id).returncode == 0
    assert client.run_command("cancel", job_id).returncode == 0
    assert not client.fetch_document("status", job_id).get("lost_data")
    process = client.run_command("backup", backup_directory)
    if not all(path.exists() for path in backup_paths):
        sys.exit("FAULT: the backup has deleted the last copy of an operator")
    assert process.returncode == 1, process
    assert f"job {job_id} keeps its previous state" in process.stderr, process
    assert client.run_command("backup", backup_directory, "--exclude", job_id).returncode == 0

    for arguments in (("delete", job_id), ("restore", backup_directory), ("backup", backup_directory)):
        process = client.run_command(*arguments)
        assert process.returncode == 0, process
    assert sorted(client.fetch_document("export", job_id, "--previous")["terms"]) == expected_terms
