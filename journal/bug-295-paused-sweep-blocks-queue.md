# Bug 295: a sweep that full disks had paused blocked the queue

- **Found by:** A model tester.
- **Symptom:** Under both policies, a job that needs no disk stayed `queued` on idle workers behind a sweep with
  `keep_operator`.
- **Cause:** A run whose final write is rejected releases its thread (bugs 114 and 247) but keeps its memory. The sweep's
  next points took the thread in turn, until they had reserved all memory.
- **Fix:** While a disk rejects a final write of a job, its waiting runs count as paused.
- **Tests:** `tests/faults/storage/paused_sweep_blocks_queue.py`, `PlanTest.ASweepStartsNoRunWhileADiskRejectsAFinalWrite`.
- **Cost:** One full disk delays the start of a sweep's further points until its worker is isolated, which takes 10 s.
- **Limit:** The runs that have started keep their memory, since it holds their unsaved operators.
