# Bug 346: fixed
"""After the copy that a refused forced start prescribes, the command is refused for writes on the machine itself.

Three etcd machines become one. n2 and n3 confirm a job after n1 has stopped, and n3 is then lost. The disks of n1 and
n2 are a majority, so the remedy must end in a start. The copy alone must not count as the disk of n1.
"""

import re
import shutil

from deployment_helpers import Deployment, build_job

with Deployment() as deployment:
    client = deployment.client
    etcd_directory = deployment.get_machine_directory("n1") / "n1-etcd"
    assert deployment.start_cluster(120)
    deployment.stop_machine("n1")
    job_id = client.submit_job(build_job(keeps_operator=False), retry_seconds=100)
    expected_points = {job_id: client.fetch_document("result", job_id, "--wait", retry_seconds=100)["points"]}
    deployment.kill_machines("n3")
    deployment.stop_machine("n2")
    for name in ("n2", "n3"):
        deployment.machines[name]["roles"] = ["worker"]
    deployment.write_file()
    assert deployment.start_machine("n2").returncode == 0
    start = deployment.start_machine("n1", "--force-new-cluster")
    assert "n2 has later writes" in start.stderr, start
    suffix = re.search(r"to NAME-etcd(\S+),", start.stderr)[1]

    previous_directory = etcd_directory.rename(deployment.directory / "previous")
    shutil.copytree(deployment.get_machine_directory("n2") / "n2-etcd", etcd_directory)
    start = deployment.start_machine("n1", "--force-new-cluster")
    assert "may have confirmed writes" in start.stderr, start

    moved_directory = previous_directory.rename(f"{etcd_directory}{suffix}")
    start = deployment.start_machine("n1", "--force-new-cluster")
    assert start.returncode == 0, start
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
    assert not moved_directory.exists(), "a later forced start would count the outdated disk"
    assert list(etcd_directory.parent.glob("n1-etcd.replaced-*/member"))
