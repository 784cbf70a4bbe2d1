# Bug 1540: `machine start` calls the latest directory an outdated copy

- **Found by:** A model tester, in the fix of [bug 1322](bug-1322-machine-starts-from-outdated-sibling-copy.md).
- **Symptom:** A stopped machine's directory was copied, and the original was kept. The copy ran, deleted a job, and was renamed. Its start was
  refused as an outdated copy of the abandoned original. Both remedies of the message would have lost the later jobs.
- **Cause:** A directory at a new path counted as earlier than all others. The one that it came from no longer existed, so the next
  one was compared, whose deleted files looked like later writes.
- **Fix:** Such a directory takes the start number of the one that it came from. Only that one and later ones are compared.
- **Tests:** The end of `test_machine_starts_from_no_directory_that_lacks_the_writes_of_any_copy`, and the slow
  `renamed_copy_is_called_outdated.py`.
