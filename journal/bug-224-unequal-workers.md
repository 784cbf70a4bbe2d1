# Bug 224: on unequal workers a job was refused at random

- **Found by:** A model tester.
- **Symptom:** On workers of 104 and 40 MiB, 6 of 25 submissions of one job succeeded. Eight refusals had `capacity` 0,
  and one had no digest.
- **Cause:** The small worker got a sixteenth or an eighth of the terms, as the map fell, and failed with either. The try
  on one worker was skipped above 16 bytes a term of the plannable memory, and was made once for the whole run. Restores
  and replays then used the placement that had failed, and a failed restore gave the whole operator's counts.
- **Fix:** The fallbacks apply to each step: a restart from a checkpoint of that step (bug 223), the workers that are
  larger than the one that failed, one worker, and all workers again. The refusal is the furthest failure, and a step's
  counts precede a restore's. Its replay uses that failure's workers, then fewer, and then starts from layer 0.
- **Tests:** `tests/faults/capacity/unequal_workers_refuse_at_random.py`, `MemoryFallbackTest`.
- **Cost:** A refusal for memory takes more attempts: two for the checkpoint, and one or more for each smaller set of
  workers that may hold the terms.
- **Limit:** No fallback changes the shares. A job that needs the small worker too, and nearly all memory, still depends
  on the map that the planner finds.
