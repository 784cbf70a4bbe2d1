# Bug 1540: fixed, slow
"""`machine start` calls the latest data directory an outdated copy of the abandoned original, after a rename.

A stopped machine's directory is copied to a new disk, and the original is kept. On the copy, one job is deleted and
another succeeds. The stopped copy is then renamed. Its start is refused with the advice to use the original or to copy
it again, and either loses the later job. With --control, no job is deleted.
"""

import subprocess
import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def select_data_directory(name):
    deployment.defaults["data_directory"] = name
    deployment.write_file()


with Deployment(machine_count=2, etcd_count=1) as deployment:
    client, directory = deployment.client, deployment.directory
    assert deployment.start_cluster()
    (first_id,) = client.compute_results([build_job(1)])
    deployment.stop_cluster()
    subprocess.run(["cp", "-a", directory / "data", directory / "new"], check=True)
    select_data_directory("new")
    assert deployment.start_cluster()
    if not IS_CONTROL:
        assert client.run_command("delete", first_id).returncode == 0
    expected_points = client.compute_results([build_job(2)])
    assert IS_CONTROL or wait_until(lambda: not list(directory.glob(f"new/*/*/files/*{first_id}*")), 60)
    deployment.stop_cluster()
    (directory / "new").rename(directory / "renamed")
    select_data_directory("renamed")
    start = deployment.start_machine("n1")
    print(f"start in the renamed directory: exit code {start.returncode}, {start.stderr.strip()[-330:]}")
    if start.returncode != 0:
        select_data_directory("data")  # The advice of the message.
    assert deployment.start_cluster()
    errors = client.list_unreadable_results(expected_points)
    print("unreadable results:", errors)
sys.exit(1 if start.returncode != 0 or errors else 0)
