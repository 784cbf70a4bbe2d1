# Bug 390: one fault that crashed all workers counted as several crashes of a job

- **Found by:** A model, from the code of the fix of bug 321.
- **Symptom:** Three workers were aborted together, and restarted 0.5 s apart. A sweep failed after the second such
  fault, and one run on all three after the first. Kills, which like power failures leave no record, failed neither.
- **Cause:** The second crash of each of a sweep's runs counted. So did each retry that the leader ordered on a dead
  worker that it had not evicted yet.
- **Fix:** A crash counts only if its attempt has started, and its worker has sent a heartbeat, since the last one that
  counted.
- **Limit:** Three faults that abort a job's workers before it passes its highest step still fail it.
- **Shared workers:** A model tester found that one fault still counted twice there, so that each job needed workers to
  itself. The same rule now applies to them. With it, `CrashTest.AnAttemptThatWasRemovedFromADeadWorkerStaysASuspect`
  failed: its suspect, with `resources.workers` 3, restarted on the one worker that the other suspect had left, and stayed
  there. Such a run now waits for the workers of a suspect that is not stalled.
- **Tests:** `tests/faults/recovery/simultaneous_crashes_count_repeatedly.py`,
  `tests/faults/recovery/one_fault_makes_jobs_exclusive.py`, `CrashTest.OneFaultOnSharedWorkersCountsOnce`,
  `CrashTest.ARetryOnAWorkerThatHasAlreadyCrashedDoesNotCount`. `CrashTest.ASweepIsRetriedAfterSimultaneousCrashesOfItsRuns`
  expected the failure by the second fault, and now expects it at exactly the third. Its case of retries that crash at once
  is `CrashTest.ASweepWhoseRetriesCrashAtOnceFails`, and takes five more crashes instead of three.
- **Cost:** A job that does cause crashes can crash each of its workers three times before it fails.
