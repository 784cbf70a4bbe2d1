# Bug 1222: a drain waited for a worker of an earlier release

- **Found by:** A model tester.
- **Symptom:** After `catalog accept`, with the only free target on 0.6.0, `drain --wait` had not ended after 40 s, and gave no reason.
- **Cause:** Since bug 1019, a drain waits for copies of the files of missing writes, of which the leader knows only the names.
  `order_copies` skipped every worker of another arithmetic version for those, as a source and as a target.
- **Wrong guess:** That all such workers discard these copies. Only those before 0.5.0 do. The check was written for 0.5.0, and
  compared with the current version.
- **Fix:** It compares with the version of 0.5.0. Beside an older worker the drain still waits, and
  [says so](bug-1136-drain-waits-for-run.md).
- **Tests:** `CatalogTest.FilesOfMissingWritesGoToWorkersOfEarlierReleases`, and the slow
  `operations/drain_waits_for_earlier_release.py`.
