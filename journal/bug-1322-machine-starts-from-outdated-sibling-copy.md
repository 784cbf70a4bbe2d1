# Bug 1322: a machine started from a directory that lacked the writes of a second copy

- **Found by:** A model, by reading the fix of [bug 1014](bug-1014-outdated-copy-of-stopped-machine.md).
- **Symptom:** Two copies were made of a stopped machine's directory. After a job on the first, the second started without it.
- **Cause:** A copy was compared only with its original, and the original only with one successor, and only once.
- **Fix:** Related directories store the order of their starts in `lineage.json`. A start merges those files, and compares its
  directory with the latest other one that still exists. `superseded-by` of 0.7.0 is read as a later start.
- **Rejected:** Comparing with every related directory. An earlier one keeps the files of deleted jobs, which look like later writes.
- **Limit:** A start is unknown to the directories that were unwritable then, unless they know of that copy from another.
- **Test:** `test_machine_starts_from_no_directory_that_lacks_the_writes_of_any_copy`.
