# Bug 29: early damage went unnoticed

Found by a model tester. A file that was truncated within 2 s of its write counted for a day.

**Cause.** The first scan took the size and modification time that it found as the original ones.

**Fix.** The commit records both. Routine verification also yields to the next scan after 10 s.

**Test.** `tests/faults/storage/early_damage_is_not_noticed.py`, `FileStoreTest.NoticesDamageBeforeTheFirstScrub`.
