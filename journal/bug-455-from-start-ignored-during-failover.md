# Bug 455: a new leader confirmed `resume --from-start` without applying it

- **Found by:** A model tester.
- **Symptom:** Just after a leader change, the command exited with 0, and the job stayed paused.
- **Cause:** So that a retry restarts nothing, it applies only to a paused job. A new leader does not know that a job is
  paused until the workers have reported. From the code, it also took every final operator for lost until then, and
  deleted its manifest.
- **Fix:** The request waits for the adoption and the job's outcomes. Bug 494 has the case of a stall under an
  earlier leader, such as a saved layer that is cut off. The other commands decide from the stored record alone, and an
  export answers 503.
- **Limit:** A new leader rediscovers a pause for lack of memory or of a second machine only by running the job. Until then
  the command returns that status and changes nothing.
- **Tests:** `tests/faults/capacity/from_start_ignored_during_failover.py`, also with `--cut-off`.
- **Cost:** The same wait as in bug 437.
