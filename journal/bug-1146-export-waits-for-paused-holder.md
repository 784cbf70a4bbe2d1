# Bug 1146: beside a paused holder, an export lost 10 s for each 16 MiB

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** An export of 65 MiB took 71 s instead of 1 s, although the leader had long evicted the paused first holder.
- **Cause:** An export located its files once, and each slice tried the holders in that order.
- **Fix:** `FailedHolders` moves a holder whose last transfer has failed to the end. It serves exports, restores, and the leader's
  reads of results and backups, which had lost 3 s for each 8 MiB beside a holder that only the leader cannot reach. An export
  also looks up the holders for each slice, since copies now move ([bug 1135](bug-1135-surplus-copies-fill-disks.md)).
- **Limit:** A read that starts before the eviction still waits for one timeout of 10 s.
- **Tests:** `FileFetcherTest.LaterReadsTryAFailedHolderLast`, `OperatorExportTest.AScanFollowsCopiesThatMove`, and the slow
  `storage/export_waits_for_evicted_holder_at_each_slice.py`.
