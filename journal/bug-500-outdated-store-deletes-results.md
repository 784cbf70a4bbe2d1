# Bug 500: a leader on outdated etcd data deleted later results

- **Found by:** A model tester, in the fix of bug 463.
- **Symptom:** A late mount, or a move to a new disk, left startable etcd data below the mount point. At the next late
  mount the cluster started from it, and its leader deleted both copies of later results from healthy workers.
- **Cause:** Nothing marked the hidden directory as outdated. Its store id was the same, so the later files were orphans.
- **Fix:** The supervisor writes `below-mount` into a directory that a mount has hidden. No member starts, is forced or
  bootstraps there. Independently, the cluster's record lists the terms that its leaders have skipped, and the names of
  job files and results have a unique number, as those of attempts had. A leader keeps a file with a number of a skipped
  term. A restore from a backup also restores the workers' directories, so it leaves no such file.
- **Limits:** The second part does not cover files that earlier releases have named, nor those of a leader or an attempt
  that ran both before and after the copy was made. An outdated cluster on an unmarked copy still serves until the mount.
- **Cost:** A machine whose disk is missing for the second time has no etcd member until the mount. The files of an
  abandoned history stay until the first change of leader after 30 days, or for 100 changes. The cluster's record grows by
  up to 2.4 KB.
- **Tests:** `second_late_mount_deletes_results.py` and `outdated_store_deletes_later_results.py` in
  `tests/faults/operations`, `HiddenEtcdDirectory.*`, and `RecoveryTest.RetainsFilesOfLeadersThatAnOutdatedStoreLacksFor30Days`.
- **Superseded:** [Tombstones](tombstones.md) replace the skipped terms.
