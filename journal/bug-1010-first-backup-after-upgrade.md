# Bug 1010: the first backup after an upgrade was replaced from earlier records

- **Found by:** A model tester.
- **Cause:** Records of 0.6.0 have no catalog version, and every state includes version 0.
- **Fix:** The first leader on such records stores a version, which also gives the workers one to compare.
- **Test:** `test_first_backup_after_an_upgrade_is_not_replaced_from_earlier_records`.
