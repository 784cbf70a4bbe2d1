# Bug 1149: fixed
"""`machine stop --name n2` on another host exits with 0 and no message, while n2 keeps running.

`machine start` refuses the same mistake. A backup or restore that follows such a stop copies or replaces live data.
With --control, the command runs on n2.
"""

import sys

from deployment_helpers import IS_CONTROL
from host_helpers import HostDeployment

with HostDeployment(machine_count=2, etcd_count=1) as deployment:
    assert deployment.start_cluster()
    stop = deployment.stop_machine("n2", host_name="n2" if IS_CONTROL else "n1")
    process_count = len(deployment.list_host_processes("n2", "paulimesh"))
    print(f"exit code {stop.returncode}, standard error {stop.stderr!r}, {process_count} processes left on n2")
sys.exit(1 if stop.returncode == 0 and process_count else 0)
