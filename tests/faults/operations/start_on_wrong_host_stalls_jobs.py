# Bug 467: fixed
"""`machine start --name n2` is also run on the host n9, while n2 runs.

The command succeeds, and the two workers replace each other's session at each heartbeat, so that their runs restart
without end. A host that lacks the machine's address, as behind NAT, must still be able to start it.
"""

from deployment_helpers import wait_until
from host_helpers import HostDeployment

with HostDeployment(2, etcd_count=1) as deployment:
    assert deployment.start_cluster(180)
    deployment.boot_host("n9")
    start = deployment.start_machine("n2", host_name="n9")
    assert "already runs on 10.43.0.2" in start.stderr, start
    assert start.returncode == 1
    assert wait_until(lambda: not deployment.list_host_processes("n9", "--name"), 60)
    assert deployment.stop_machine("n2").returncode == 0
    assert deployment.start_machine("n2", host_name="n9").returncode == 0
