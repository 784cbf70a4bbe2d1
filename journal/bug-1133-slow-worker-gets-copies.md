# Bug 1133: a slow idle worker gets all copies, so nothing is saved

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** One idle worker with a slow link becomes the target of a spread job's checkpoint copies. The job then saves no
  layer for minutes, and stays `running` after its last step.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: 60 s after layer 180, the job is running with saved_layer
  None
- **Test:** `slow_idle_worker_gets_checkpoint_copies.py`, a slow expected failure.
