# Bug 310: separate jobs that full disks had paused blocked the queue

- **Found by:** A model tester, in the fix of bug 295.
- **Symptom:** On two workers with full disks, 18 of 40 jobs with `keep_operator` started in turn and reserved all
  memory. A later job that needs no disk was still `queued` after 120 s, under both policies.
- **Cause:** A run that is paused at its final write can neither end nor be suspended, but waiting runs counted on its
  memory and claimed it. Under `fifo`, the first of them held back the rest, and each paused job took 10 s of the queue.
- **Fix:** Claims omit that memory. If nothing else could make room, a job without `keep_operator` discards paused runs
  on workers on which nothing else runs, those with the least unsaved work first, and starts in the same pass. A job that
  has lost a run in this way discards none, so two jobs with long results cannot alternate. While one run is paused at
  its write, `fifo` skips further rejected writes at once, and the runs that wait for memory.
- **Tried:** Letting jobs with `keep_operator` discard short paused runs too. The 22 waiting jobs then replaced paused
  ones in turn, and the later job waited over 95 s. With the fix it took under 15 s under each policy.
- **Tests:** `tests/faults/storage/paused_batch_blocks_queue.py`, `RejectedWriteTest`.
- **Cost:** A discarded run is recomputed from its saved layer, and its job is `queued` until it has memory again.
