# Bug 1134: under `ulimit -u`, waiting clients abort coordinators

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Under `ulimit -u 1024`, waiting clients exhaust the threads, and the leading coordinator aborts. A local
  cluster runs as an otherwise unused user id. 800 clients wait for one job with `?wait=60`, and try the next coordinator
  after a failure, as the command line does.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: aborted daemons: ['coordinator-1', 'coordinator-2']
- **Test:** `waiting_clients_abort_coordinators.py`, a slow expected failure.
