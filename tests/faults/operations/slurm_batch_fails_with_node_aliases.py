# Bug 1006: fixed, slow
"""Under real Slurm, the batch starts no cluster if a NodeName is no host name. With --control the names are equal."""

from deployment_helpers import IS_CONTROL, build_job
from real_slurm import SlurmCluster

with SlurmCluster(2, name_prefix="c" if IS_CONTROL else "alias") as slurm:
    slurm.write_job("short", build_job(keeps_operator=False))
    slurm.wait_for_batch_state(slurm.submit_batch("--nodes=2 --time=30"), "COMPLETED")
