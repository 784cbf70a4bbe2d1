# Bug 1133: a slow idle worker got all copies, so nothing was saved

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** An idle worker with a link of 1 Mbit/s became the target of all 15 files of each save. A job of 8 s had saved no
  layer, and was still `running`, 60 s after its last step.
- **Cause:** Idle workers are the cheapest targets, and a copy that advances has no deadline. Nothing measured its rate.
- **Fix:** `copy_speeds.cc` measures the rate at which each worker receives copies. If that is below 2 MB/s or an eighth of the
  others' median, a copy that has taken 3 s gets a competing one on another worker. The first to finish counts. A target that
  loses ranks behind the other workers of its failure domain for 10 minutes, also for uploads. So does an evicted straggler.
- **Rejected, without an implementation:**
  - Cancelling the slow copy. If the source is slow, no copy would ever end.
  - Marking a target by its rate alone. One slow source would mark every worker in turn.
- **Cost:** A slow worker delays a save by about 4 s every 10 minutes, and after a change of leader. If the source is slow, or all
  workers are, each file has up to four competing copies of about 4 s, one after the other.
- **Tests:** `CopySpeedsTest`, and the slow `capacity/slow_idle_worker_gets_checkpoint_copies.py`.
  `ReplicationTest.ACopyInProgressHasNoDeadline` had required that no worker's number of orders changes. It now requires that
  each order in progress stays.
