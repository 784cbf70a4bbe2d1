# Bug 1014: a machine started from an outdated copy of its directory

- **Found by:** A model, as the limit of bug 465.
- **Symptom:** The data was copied beside running machines, which were stopped later. After the change of `data_directory` on all
  of them, the jobs since the copy were missing, and no worker could reveal that.
- **Cause:** The guard needed a live process in the copy's state file.
- **Fix:** That file also names the original. If it has the same directory id and `host`, and an etcd write or a worker's file
  that the copy lacks, `machine start` fails with the remedy.
- **Later:** A model tester returned to the original after the copy had run. A copy's first start now writes `superseded-by`
  into the original, whose starts make the same comparison. [Bug 1322](bug-1322-machine-starts-from-outdated-sibling-copy.md) replaced that file.
- **Rejected:** Importing those writes, which would undo a deliberate restore.
- **Limit:** A copy whose original is gone is a restored backup.
- **Test:** `test_machine_starts_from_no_outdated_copy_of_its_directory`.
