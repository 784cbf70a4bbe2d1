# Bug 114: a paused job kept its threads

Found by a model tester. A job whose final write a failed disk rejected kept all five workers, also after `drain`.

**Cause.** Ended and blocked members were charged, a media error isolated nobody, and a drain needed another step.

**Fix.** They are not charged while the write is blocked. A worker with a failed disk is isolated and its runs leave it.
An attempt that is blocked on a draining or isolated worker restarts.

**Test.** `tests/faults/history/paused_job_blocks_idle_workers.py`.
