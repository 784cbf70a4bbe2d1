# Bug 508 (partly fixed): an outdated store deletes later results of its last term

- **Found by:** A model tester, as the remainder of bug 500.
- **Symptom:** The etcd machines move to new disks in turn, and the previous copies stay below the mount points. The
  leader, on another machine, keeps its term. When the etcd machines later boot without their mounts, a leader on the
  copies deletes the files of the results that were confirmed since the move.
- **Cause:** The fix of bug 500 recognizes a later history by its terms, and the copies know this term.
- **Fix:** Each attempt and blob file writes its number to the cluster's record, ahead of any record that names the file.
  A leader keeps an unreferenced file of an earlier term whose number is above that term's stored one. The orphans of an
  ordinary leader change have stored numbers, and are deleted as before.
  Of a job that the store knows, an attempt's files stay only with `keep_operator`, and never its `.result` files: a
  sweep's leader often dies before its last attempt's number is durable.
- **Still open:** That exception loses the later saved layers and refused operator of a job that was queued in the copy. The copy has the number of an attempt or an upload that was in progress when it was made, so those files
  still count as orphans. Keeping them would keep the partial saves of every attempt that ends with its leader; that was
  not implemented. A term that an earlier release has led has no stored number.
- **Cost:** One write of the cluster's record for each attempt and blob file, which nothing waits for on its own; the effect on
  throughput was not measured. The record grows by up to 3 KB. If a leader dies before that write commits, the orphans of
  that attempt or upload stay as long as those of bug 500.
- **Mitigation:** Remove the previous copy after a move. `RequiresMountsFor` also prevents it.
- **Tests:** `outdated_store_of_same_term_deletes_results.py` in `tests/faults/operations`,
  `RecoveryTest.RetainsLaterFilesOfTheLastTermOfAnOutdatedStoreFor30Days` and `RecoveryTest.StoresTheNumberOfAnAttemptAtItsStart`.
  `outdated_store_deletes_operator_of_running_job.py` is a slow expected failure for the rest.
