# Bug 347: a changed `data_directory` started a second supervisor

- **Found by:** A model tester, as a remainder of bug 340.
- **Symptom:** On a worker, `machine start --background` and then `machine stop` exited with 0, while the first worker
  stayed up on the previous disk.
- **Cause:** Both commands found the daemons only through `processes.json` in the configured directory.
- **Fix:** Both fail if the port of the machine's worker or coordinator is in use, and a process with that daemon's name
  and address was started from another directory. They do not stop it, since it may belong to another cluster.
- **Not chosen:** Failing on any port in use would end a Slurm node whose supervisor was killed before it recorded a daemon.
- **Tests:** `test_start_and_stop_fail_beside_a_worker_of_another_data_directory`.
- **Cost:** Two scans of `/proc` for each of those ports that is in use. A supervisor whose daemons are all between two
  restarts is not detected.

The test's cleanup once failed under ASan. It expected `machine stop` with the first directory to succeed, which is rightly
refused once the second directory's worker listens. It now requires that success after that worker has stopped.
