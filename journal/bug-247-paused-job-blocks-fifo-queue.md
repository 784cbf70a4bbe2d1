# Bug 247: under `fifo`, a paused job blocked the queue

- **Found by:** A model tester.
- **Symptom:** Later jobs stayed `queued` on idle workers for as long as the first was paused.
- **Cause:** A recovering run counted as occupying the cluster although its job was paused, and so did a stalled attempt.
  Only the first ready run was tried, also if no worker could take it.
- **Fix:** Paused and stalled runs delay no other, and the ready runs are tried in order until one starts or claims memory.
- **Tests:** `tests/faults/capacity/paused_job_blocks_fifo_queue.py`, `StallTest.FirstInFirstOutSkipsAStalledRun`.
- **Cost:** A job that resumes can wait for, or run beside, a later job's run that started meanwhile.
