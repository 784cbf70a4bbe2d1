# Bug 507: fixed
"""`umount -l data && mount NEW data` within one poll of the supervisor: the member stays on the detached disk.

It confirms jobs that the next start lacks. With --control one second passes between the two commands.
"""

import time

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment

with HostDeployment(1, etcd_count=1) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job(0, keeps_operator=False)])
    # The copy fails for a temporary file that a daemon removes meanwhile.
    deployment.run_host_shell(
        "n1",
        f"cd {deployment.directory} && (cp -a disk-n1 new-n1 || true) && umount -l data && "
        f"{'sleep 1 && ' if IS_CONTROL else ''}mount --bind new-n1 data",
    )
    time.sleep(5)
    expected_points |= client.compute_results([build_job(1, keeps_operator=False)])
    print("stop:", deployment.stop_machine("n1"))
    print("start:", deployment.start_machine("n1"))
    assert wait_until(client.is_serving, 60)
    errors = client.list_unreadable_results(expected_points, retry_seconds=20)
    assert not errors, errors
