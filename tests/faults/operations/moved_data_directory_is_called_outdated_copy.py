# Bug 501: fixed
"""`data_directory` is renamed while the machines run. `machine stop` calls the only data "an outdated copy" of the
previous path, which the supervisor has created again without data, and tells the operator to copy that again.

The script follows the message. With --control the machines are stopped before the rename.
"""

import shutil
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job


def set_data_directory(path):
    deployment.defaults["data_directory"] = path.name
    deployment.write_file()


with Deployment(3) as deployment:
    old_path, new_path = deployment.directory / "data", deployment.directory / "new-data"
    assert deployment.start_cluster(120)
    expected_points = deployment.client.compute_results([build_job()])
    if IS_CONTROL:
        deployment.stop_cluster()
    old_path.rename(new_path)
    time.sleep(3)
    set_data_directory(new_path)
    messages = [deployment.stop_machine(name).stderr for name in deployment.machines]
    print("machine stop:", messages)
    print("etcd databases:", [str(path.relative_to(deployment.directory)) for path in deployment.directory.rglob("db")])
    if any("copy it again" in message for message in messages):
        set_data_directory(old_path)
        assert [deployment.stop_machine(name).returncode for name in deployment.machines] == [0, 0, 0]
        shutil.rmtree(new_path)
        shutil.copytree(old_path, new_path)
        set_data_directory(new_path)
    assert deployment.start_cluster(120)
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=60)
    assert not errors, errors
