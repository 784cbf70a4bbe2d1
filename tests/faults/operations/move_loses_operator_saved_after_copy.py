# Bug 509: fixed
"""A move of `data_directory` to another file system, while the machines run, loses an operator that is saved during it.

Like `mv`, the script copies the directories and then deletes them. A job with `keep_operator` succeeds between the two
steps, so the copy lacks its files. The supervisors restore etcd's deleted files, and the workers theirs.
With --control the job precedes the copy.
"""

import shutil
import subprocess
import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def copy_data_directory():
    subprocess.run(["cp", "-a", old_path, new_path])  # etcd may rename a file meanwhile.


def has_noticed_deletion(log_file):
    log_file.seek(0)
    return "was deleted or moved" in log_file.read()


with Deployment(3) as deployment:
    client, old_path, new_path = deployment.client, deployment.directory / "data", deployment.directory / "new-data"
    assert deployment.start_cluster(120)
    log_files = [(old_path / name / "logs/supervisor.log").open() for name in deployment.machines]
    if not IS_CONTROL:
        copy_data_directory()
    (job_id,) = client.compute_results([build_job()])
    expected_export = client.run_command("export", job_id)
    assert expected_export.returncode == 0, expected_export.stderr
    if IS_CONTROL:
        copy_data_directory()
    shutil.rmtree(old_path, ignore_errors=True)  # The daemons create the path again, so the last step may fail.
    wait_until(lambda: all(map(has_noticed_deletion, log_files)), 20)
    deployment.defaults["data_directory"] = new_path.name
    deployment.write_file()
    for name in deployment.machines:
        assert (stop := deployment.stop_machine(name)).returncode == 0, stop
    assert deployment.start_cluster(120)
    assert client.fetch_document("status", job_id)["state"] == "succeeded"
    export = client.run_command("export", job_id)
is_intact = sorted(export.stdout.splitlines()) == sorted(expected_export.stdout.splitlines())
print("OK: the operator is intact" if is_intact else f"FAULT: the export fails: {export.stderr.strip()}")
sys.exit(0 if is_intact else 1)
