# Bug 456: each new leader counted a worker's old crash again

- **Found by:** A model tester.
- **Symptom:** Idle workers had been aborted once. Pauses of the leaders' machines then failed a later job for crashing them.
- **Cause:** A worker reports its predecessor's crash for its whole life. A new leader does not know its incarnation, and
  took it for a new process.
- **Fix:** A process that has applied any leader's desired state is not new.
- **Tests:** `CrashTest.ANewLeaderDoesNotCountAnEarlierCrashAgain`, and the slow
  `tests/faults/capacity/old_crash_counts_under_new_leader.py`.
- **Cost:** A crash is not counted if the leader that saw it dies before it has stored the count.
