# Bug 1002: a Slurm allocation adopted the outdated etcd of an earlier one

- **Found by:** A model tester, under real Slurm with `proctrack/pgid`.
- **Symptom:** etcd outlived its allocation. The next one rebuilt the directory on another node, and the third adopted the
  survivor. In 0.6.0 that deleted the saved layer. With catalog versions the job paused at layer 348 instead of 945.
- **Cause:** Daemons leave the task's process group, only the supervisor held a lock, and adoption compared only `--data-dir`.
- **Fix:** Each of the three is removed.
  - If `SLURM_JOB_ID` is set, a daemon gets SIGKILL when its supervisor ends (`PR_SET_PDEATHSIG`).
  - No member starts, and no directory is rebuilt, while another process has locked the log.
  - Before it starts the coordinator, a supervisor stops a surviving member whose files are not those at its path.
- **Rejected:** Keeping the daemons in the process group. It does not help under `proctrack/linuxproc` once the supervisor has
  been killed, and etcd would share one scheduler autogroup with the worker.
- **Tests:** `test_surviving_daemons.py`, and `operations/slurm_daemons_outlive_allocation.py` under Debian's Slurm.
- **Cost:** Under Slurm, a killed supervisor restarts its daemons too. The lock needs a file system whose locks span hosts,
  which the manual already requires; NFS was not tested. `make test` installs three Slurm packages.
