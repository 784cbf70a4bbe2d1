# Bug 1640: fixed
"""`machine start` calls the latest data directory an outdated copy after it has exchanged paths with its original.

A stopped machine's directory is copied to a new disk. On the copy, one job is deleted and another succeeds. The two
stopped directories then exchange their paths. With --control, no job is deleted.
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
    subprocess.run(["cp", "-a", directory / "data", directory / "other"], check=True)
    select_data_directory("other")
    assert deployment.start_cluster()
    if not IS_CONTROL:
        assert client.run_command("delete", first_id).returncode == 0
    expected_points = client.compute_results([build_job(2)])
    assert IS_CONTROL or wait_until(lambda: not list(directory.glob(f"other/*/*/files/*{first_id}*")), 60)
    deployment.stop_cluster()
    for source, destination in (("data", "temporary"), ("other", "data"), ("temporary", "other")):
        (directory / source).rename(directory / destination)
    select_data_directory("data")
    start = deployment.start_machine("n1")
    print(f"start in the latest directory: exit code {start.returncode}, {start.stderr.strip()[-400:]}")
    if start.returncode != 0:  # "copy it again", as the message advises.
        subprocess.run("rm -r data && cp -a other data", shell=True, cwd=directory, check=True)
    assert deployment.start_cluster()
    errors = client.list_unreadable_results(expected_points)
    print("unreadable results:", errors)
sys.exit(1 if start.returncode != 0 or errors else 0)
