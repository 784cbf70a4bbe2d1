# Bug 374: an extended batch left etcd, so that `--partial` needed its workers

- **Found by:** A model tester.
- **Symptom:** After the fix of bug 319, `result --partial` of a paused sweep with short results failed while two
  workers were down.
- **Cause:** The last batch grew beyond 512 KiB, and so became a file on two workers.
- **Fix:** A batch with over 256 KiB in etcd is not extended. A single save of over 256 KiB after compression can still
  move it to the workers; see bug 375.
- **Tests:** `RunOutcomesTest.ABatchIsNotExtendedUntilItLeavesEtcd`.
- **Cost:** A job's record gains a reference for every 256 KiB of compressed results.
