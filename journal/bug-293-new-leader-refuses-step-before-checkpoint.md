# Bug 293: a new leader refused a step that the checkpoint had passed

- **Found by:** A model, from the code. It was reproduced only in the simulator.
- **Symptom:** After a change of leader during a recomputation from layer 0, a job with a checkpoint of step 5 was refused
  at step 4. Such a refusal has no operator, since no save replaces a later checkpoint.
- **Cause:** The new leader lacked the failure that had led to the recomputation, and took the next one as the furthest.
- **Fix:** Without an earlier failure, a lack of memory before the checkpoint's step decides nothing. The run restarts
  from the checkpoint.
- **Test:** `MemoryFallbackTest.ANewLeaderRefusesNoStepBeforeTheCheckpoint`.
- **Cost:** The new leader repeats the fallbacks.
