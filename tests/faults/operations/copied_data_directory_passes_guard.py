# Bug 465: fixed
"""The data is copied to a new disk while the machines run, and `data_directory` is changed before they are stopped.

The manual says that `machine start` and `machine stop` then fail. Both exit with 0, since the copy has processes.json.
After `machine start`, the daemons still use the previous directory, and the next restart drops the results since the
copy. With --control the machines are stopped first.
"""

import subprocess

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment(3) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job()])
    if IS_CONTROL:
        deployment.stop_cluster()
    subprocess.run(["cp", "-a", deployment.directory / "data", deployment.directory / "new-data"])
    deployment.defaults["data_directory"] = "new-data"
    deployment.write_file()
    exit_codes = [deployment.start_machine(name).returncode for name in deployment.machines]
    print("machine start:", exit_codes)
    if IS_CONTROL or 0 in exit_codes:
        expected_points |= client.compute_results([build_job(1)])
        print("machine stop:", [deployment.stop_machine(name).returncode for name in deployment.machines])
        assert deployment.start_cluster(120)
        errors = client.list_unreadable_results(expected_points)
        assert not errors, errors
    else:
        stop = deployment.stop_machine("n1")
        assert stop.returncode == 1, stop
        assert "another data_directory" in stop.stderr, stop
        deployment.defaults["data_directory"] = "data"
        deployment.write_file()
        assert [deployment.stop_machine(name).returncode for name in deployment.machines] == [0, 0, 0]
