# Bug 1030: Ctrl-C cancelled an Estimator's cluster jobs

- **Found by:** A model tester.
- **Symptom:** Ctrl-C, even in an unrelated wait, cancelled the jobs and discarded their saved layers.
- **Cause:** The signal reaches the process group, and ended the child `result --wait`. That counted as a failed job, and
  the Estimator cancelled all its jobs after any exception, and deliberately after an interrupt of `result()`.
- **Fix:** Client commands inherit a blocked SIGINT, and the interrupted thread kills the one that it waits for. A wait
  that fails for an active or succeeded job is a `ClusterError`. The Estimator cancels only after a job has ended
  without a result, and leaves a refused job resumable. It waits in a daemon thread, since the interpreter would
  otherwise wait at its exit for the job.
- **Rejected:** A session for each child, which would outlive SIGHUP and SIGTERM to the group.
- **Tests:** `python/tests/test_interrupts_and_threads.py`.
- **Cost:** A program that exits without `result()` no longer waits for an Estimator's cluster jobs.
  Ctrl-C does not end a wait in another thread, so a program with a thread pool of cluster waits needs three instead of one.
