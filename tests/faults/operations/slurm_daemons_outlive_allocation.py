# Bug 1002: fixed
"""Under real Slurm with proctrack/pgid, daemons outlive their allocation, and a later one adopts the outdated etcd.

The batch moves to other nodes and back. Each allocation must leave no process, and continue beyond the saved layer.
With --control the process tracker is proctrack/linuxproc.
"""

from deployment_helpers import IS_CONTROL, SETUP_TIMEOUT_SECONDS, wait_until
from real_slurm import LONG_JOB, SlurmCluster, run_shell

with SlurmCluster(4, "proctrack/linuxproc" if IS_CONTROL else "proctrack/pgid") as slurm:
    run_shell("scontrol update nodename=c[3-4] state=drain reason=occupied")
    slurm.write_job("long", LONG_JOB)
    batch_id = slurm.submit_batch("--nodes=2 --time=30")
    assert (saved_layer := slurm.wait_for_save()), slurm.read_output(batch_id)
    for names, next_names in ((("c1", "c2"), ("c3", "c4")), (("c3", "c4"), ("c1", "c2"))):
        run_shell(f"scontrol update nodename={','.join(names)} state=drain reason=occupied")
        slurm.run_as_user(f"scancel --batch --signal=USR1 {batch_id}")  # The signal of the time limit.
        slurm.wait_for_batch_state(batch_id, "PENDING")
        for name in names:
            has_no_process = wait_until(lambda name=name: not slurm.list_user_processes(name), SETUP_TIMEOUT_SECONDS)
            assert has_no_process, slurm.list_user_processes(name)
        run_shell(f"scontrol update nodename={','.join(next_names)} state=undrain")
        assert (saved_layer := slurm.wait_for_save(saved_layer)), slurm.read_output(batch_id)
        assert (saved_layer := slurm.wait_for_save(saved_layer)), slurm.read_output(batch_id)
