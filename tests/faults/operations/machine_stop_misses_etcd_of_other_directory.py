# Bug 444: fixed
"""On a machine with only the etcd role, `machine stop` with a changed `data_directory` exits with 0 and stops nothing.

It must fail beside a supervisor whose member waits for the others, and beside a member without a supervisor.
"""

import json

from deployment_helpers import Deployment, wait_until

with Deployment() as deployment:
    deployment.machines["n3"]["roles"] = ["etcd"]
    deployment.write_file()
    document = json.loads(deployment.path.read_text())
    document["defaults"]["data_directory"] = "other-data"
    changed_path = deployment.directory / "changed.json"
    changed_path.write_text(json.dumps(document))

    def check_stop_needs_previous_directory():
        stop = deployment.stop_machine("n3", path=changed_path)
        assert stop.returncode == 1, stop
        assert "previous data_directory" in stop.stderr, stop
        assert deployment.stop_machine("n3").returncode == 0
        assert deployment.stop_machine("n3", path=changed_path).returncode == 0

    assert deployment.start_machine("n3").returncode == 0
    check_stop_needs_previous_directory()
    assert deployment.start_cluster(120)
    assert wait_until(lambda: "etcd" in deployment.list_pids("n3"), 120)
    deployment.kill_processes([deployment.list_pids("n3")["supervisor"]])
    check_stop_needs_previous_directory()
