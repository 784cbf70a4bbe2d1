# Trying the operations manual with systemd and Slurm

The unit file and the Slurm script of docs/operations.md had never run.

## systemd

Five virtual machines of one core had the Debian package installed. Their process 1 is not systemd, so systemd 252 ran as
process 1 of a PID namespace, with journald, the package's unit and empty targets. A boot of a whole machine was therefore
not tried. Jobs on two and three workers ran throughout, and every job's `points` equalled those of `paulimesh run` at
ceb99fb.

| Procedure | Outcome |
|---|---|
| Start four machines from one file; issue a token; submit as that user | Works |
| Add a fifth machine; drain one | The job moved without a recovery |
| `machine stop` | **Fault**: `Restart=always` started the daemons again after 2 s, so the documented backup would have copied live files. With `Restart=on-failure` the service stays inactive |
| SIGKILL to the supervisor | systemd restarts all daemons |
| Upgrade in turn from ceb99fb to 80e2b68, and in a second cluster to 878c52d | No recovery. Running jobs moved among the old workers, and then through a saved layer to the new ones. Stored results were unchanged, and an operator that ceb99fb had kept was extended |
| Back up, submit a job, restore | The later job was gone, and two running jobs continued from the backup's layers |
| Replace an etcd machine's disk | Its member voted again within seconds |
| Remove a worker | `forget` is refused for the 3 s until the eviction, which the manual did not say |
| Two etcd machines lost; `--force-new-cluster` through `runuser` | All jobs were kept |

The manual had also told systemd users to run `machine start --background`, which as root would leave files that the
service cannot read.

## Slurm

Slurm 22.05 with munge ran on one machine, with four `slurmd` in network and host name namespaces of their own, and the
script was submitted by an ordinary user. The nodes shared `/tmp`, and Slurm's cgroup plugins were not used.

| Version of the script | Outcome |
|---|---|
| As in ceb99fb | Three jobs succeeded. It left 246 MB in `/tmp`. By `sbatch`'s options it would also have lost the allocation with any node, and failed at `mkdir` when requeued; these two were not run |
| The present one, with the fourth node cut off after 6 s | Slurm marked the node as down and kept the allocation. The job on four workers recovered once, with identical points, and the data was deleted |
