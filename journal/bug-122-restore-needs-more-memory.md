# Bug 122: a restart or drain turned a success into a refusal

- **Found by:** A model tester.
- **Symptom:** 4.2e6 terms ran in 120 MiB, and their restore was refused, also after `resume`.
- **Cause:** Streamed terms take 14 bytes, but restores, moves and their check went through the table, which takes 25.
- **Fix:** The run state names the streamed modes. Without a wide margin for the table, a worker imports, moves, checks
  and redistributes terms in their buckets (`BucketRewriter`). If a restored attempt still fails at a step that the run
  had passed, the leader recomputes it once from layer 0 before a refusal.
- **Tests:** `tests/faults/capacity/worker_restart_causes_refusal.py` (also `--drain`), `BucketMoveTest`,
  `CapacityTest.ARestoreThatFailsAtAPassedStepIsRecomputed`.
- **Cost:** The state has the optional field `streamed_modes`. The speed of moves in buckets was not measured.
