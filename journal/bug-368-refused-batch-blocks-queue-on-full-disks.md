# Bug 368 (open): under `fifo` on full disks, each refused job takes 10 s of the queue

- **Found by:** A model tester, in the fix of bug 310.
- **Symptom:** Behind 40 jobs that exceed `partition_capacity`, a job that needs no disk was still `queued` after 120 s,
  when 18 or 19 of them had started. One starts every 10 s, so it is a delay, and nothing is lost.
- **Cause:** `may_discard_paused_runs` assumes that a job without `keep_operator` needs no disk, but a refusal saves its
  operator. Each such job discards a paused run, and then takes the 10 s stall timeout itself. From the code, jobs with
  long results do the same.
- **Tried:** Nothing. A candidate is to treat a rejected write as paused at once while another run is paused at its
  write. That would also discard finished runs whose disk is only briefly full.
- **Test:** `tests/faults/storage/refused_batch_blocks_queue_on_full_disks.py`, a slow expected failure.
