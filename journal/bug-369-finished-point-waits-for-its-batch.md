# Bug 369: a sweep's point could stay unsaved for 80 s

- **Found by:** A model, from the code of the fix of bug 319. It was not reproduced on a cluster.
- **Symptom:** If the leader and a point's worker both die, up to 80 s of work is repeated instead of 60 s.
- **Cause:** A point shorter than 60 s has no checkpoint, and its result then waited up to 20 s for its batch.
- **Fix:** A batch is also due 60 s after the start of any unsaved point's attempt. Batches stay at least 1 s apart.
- **Limit:** That second and the batch's write add to the 60 s. An attempt that a new leader has adopted counts from its
  adoption.
- **Test:** `RunOutcomesTest.ABatchIsDue60SecondsAfterTheStartOfItsOldestRun`.
- **Cost:** A sweep whose points take over 40 s saves more often: at most once for each point, and once a second. Each
  save has the cost given for bug 319. This was not measured.
