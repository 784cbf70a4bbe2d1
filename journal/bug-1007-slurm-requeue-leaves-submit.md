# Bug 1007: each requeue left `paulimesh submit` running

- **Found by:** A model tester, under real Slurm with `proctrack/linuxproc`.
- **Cause:** The script's trap ended two subshells, whose orphaned children Slurm no longer tracks.
- **Fix:** It ends their whole process trees.
- **Rejected:** `kill 0` also hits `srun`, which then kills its task before that has removed its local files.
- **Test:** `test_requeue_leaves_no_client_running`.
