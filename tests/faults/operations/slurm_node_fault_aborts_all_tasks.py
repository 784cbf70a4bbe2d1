# Bug 1004: fixed, slow
"""Under real Slurm, a node that fails before the launch, or reboots, aborts the daemons of all nodes.

With --control no node fails.
"""

from deployment_helpers import IS_CONTROL
from real_slurm import LONG_JOB, SlurmCluster


def list_daemons():
    return [process for process in slurm.list_user_processes("c1") if "etcd" in process or "coordinator" in process]


with SlurmCluster(5) as slurm:
    slurm.write_job("long", LONG_JOB)
    if not IS_CONTROL:
        slurm.power_off_node("c5")
    batch_id = slurm.submit_batch("--nodes=5 --time=8:00:00 --export=ALL,MAX_OUTAGE_SECONDS=20")
    assert (saved_layer := slurm.wait_for_save()), slurm.read_output(batch_id)
    expected_daemons = list_daemons()
    if not IS_CONTROL:
        slurm.power_off_node("c3")
        slurm.boot_node("c3")
    for _ in range(5):
        assert (saved_layer := slurm.wait_for_save(saved_layer)), slurm.read_output(batch_id)
    assert [daemon.split()[0] for daemon in list_daemons()] == [daemon.split()[0] for daemon in expected_daemons]
    assert slurm.get_batch(batch_id)["Restarts"] == "0"
