# Bug 372: two first calls of `malloc_trim` crashed under a replaced allocator

- **Found by:** The full test run.
- **Symptom:** `ExchangeBatchTest.SparseKeysWithManyCrossingGates` crashed once under ASan, in glibc's `mtrim`.
- **Cause:** A sanitizer replaces malloc, so glibc initializes its allocator only in the first `malloc_trim`, without a
  lock. A program of three threads that only call it crashed in 44 of 100 runs.
- **Fix:** A static initializer makes the first call.
- **Tests:** `MemoryBudgetDeathTest.TheFirstTrimsOfAProcessMayBeConcurrent`, under ASan.
- **Cost:** None.
