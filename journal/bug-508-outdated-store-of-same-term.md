# Bug 508: an outdated store deleted later results of its last term

- **Found by:** A model tester, as the remainder of bug 500.
- **Symptom:** The etcd machines move to new disks in turn, and the previous copies stay below the mount points. The
  leader, on another machine, keeps its term. When the etcd machines later boot without their mounts, a leader on the
  copies deletes the files of the results that were confirmed since the move.
- **Cause:** A missing record counted as a deletion. The fix of bug 500 recognized a later history by its terms, and the
  copies know this term.
- **Tried:** That fix, whose two parts do not reach this case. The supervisor cannot mark a directory that was hidden
  before it started.
- **Tried and reverted (abb49bb):** Each attempt and file stored its number in the cluster's record, and a leader kept
  unknown files with higher ones. The script passed, although the operator of a job that ran during the copy was still
  deleted. But those writes stopped the service on slow disks (bug 510).
- **Fix:** [Tombstones and catalog versions](tombstones.md).
- **Tests:** `CatalogTest.*`, and `tests/faults/operations/outdated_store_of_same_term_deletes_results.py`. The script
  restarted etcd to make its copy, and under load the leader then lost its term, so that 0.6.0 passed in three of six runs.
  It now pauses etcd for the copy, and repeats that until the results are of the copy's term.
