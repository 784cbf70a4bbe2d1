# Bug 509: fixed
"""`data_directory` moves to another file system while the machines run. No confirmed job may be lost.

Like `mv`, the script copies the directories and then deletes them. It submits jobs between the two steps, which the
copy lacks, and after the deletion. The operator then restarts the machines with the new path. With --control they are
stopped before the move.
"""

import json
import shutil
import subprocess

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until
from storage_cluster import build_long_result_job


def has_noticed_deletion(name):
    return "was deleted or moved" in (log_files[name].seek(0) or log_files[name].read())


with Deployment(3) as deployment:
    client, old_path, new_path = deployment.client, deployment.directory / "data", deployment.directory / "new-data"
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job(0)])
    log_files = {name: (old_path / name / "logs/supervisor.log").open() for name in deployment.machines}
    if IS_CONTROL:
        deployment.stop_cluster()
    subprocess.run(["cp", "-a", old_path, new_path])  # etcd may rename a file meanwhile.
    late_job_ids = []
    if not IS_CONTROL:
        expected_points |= client.compute_results([build_job(1, keeps_operator=False)])
        # The daemons create the path again, so the last step may fail.
        shutil.rmtree(old_path, ignore_errors=True)
        submission = client.run_command(
            "submit", "-", "--json", input_text=json.dumps(build_long_result_job(2)), retry_seconds=1
        )
        late_job_ids = [json.loads(submission.stdout)["id"]] if submission.returncode == 0 else []
        print("each supervisor has noticed:", wait_until(lambda: all(map(has_noticed_deletion, log_files)), 20))
    deployment.defaults["data_directory"] = new_path.name
    deployment.write_file()
    for name in deployment.machines:
        assert (stop := deployment.stop_machine(name)).returncode == 0, stop
    assert deployment.start_cluster(120)
    errors = client.list_unreadable_results(expected_points, retry_seconds=20)
    assert not errors, errors
    assert all(client.fetch_document("result", job_id, "--wait", "--quiet") for job_id in late_job_ids)
