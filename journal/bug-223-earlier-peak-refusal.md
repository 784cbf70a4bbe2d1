# Bug 223: a job was refused at a step that fits its worker

- **Found by:** A model tester.
- **Symptom:** After a peak of 2.9e6 stored terms, a step of 1.6e6 was refused. A plain `resume` passed it.
- **Cause:** The store kept the chunks of the peak, and the bucket count followed the 0.5 MB that were free beside them.
  It fell to 32 instead of 199, and the buffers for such large buckets did not fit.
- **Fix:** The bucket count includes the free chunks. That lowered the job's need in `run` from 63 to 61 MiB. Since a
  restore still needs up to 0.7 MiB less, a cluster saves the layer and tries the step from it before a refusal.
- **Tests:** `tests/faults/capacity/earlier_peak_causes_refusal.py`,
  `MemoryFallbackTest.AStepIsTriedFromItsOwnCheckpoint`.
- **Cost:** A refusal for memory takes another save, two restores and the step. A plan can have `stop_step_index` without
  `refusal`. `run` has no checkpoints, and so no such try.
- **Not restored:** `required_count > capacity` in `RefusalTest.Memory` fails in 3 of its 6 cases (1781 and 1907, 383 and
  385, 323 and 345). A step can fail for its buffers before it has grown, and `capacity` includes the terms that a pass
  truncates. The assertion held only for the invented count of bug 131.
