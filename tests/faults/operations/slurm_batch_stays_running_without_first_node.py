# Bug 1005: fixed, slow
"""Under real Slurm, a batch whose first node is lost stays RUNNING until its time limit, and is never requeued.

With --control, Slurm requeues it, since the batch has --no-kill=off.
"""

from deployment_helpers import IS_CONTROL, SETUP_TIMEOUT_SECONDS, wait_until
from real_slurm import LONG_JOB, SlurmCluster

with SlurmCluster(4) as slurm:
    slurm.write_job("long", LONG_JOB)
    options = "--nodes=3 --time=8:00:00 --export=ALL,MAX_OUTAGE_SECONDS=30" + (" --no-kill=off" if IS_CONTROL else "")
    batch_id = slurm.submit_batch(options)
    assert (saved_layer := slurm.wait_for_save()), slurm.read_output(batch_id)
    slurm.power_off_node(slurm.get_batch(batch_id)["BatchHost"])
    assert wait_until(lambda: slurm.get_batch(batch_id)["Restarts"] != "0", SETUP_TIMEOUT_SECONDS, 1)
    assert slurm.wait_for_save(saved_layer), slurm.read_output(batch_id)
