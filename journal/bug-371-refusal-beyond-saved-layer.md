# Bug 371: a refusal at a step that only a lost worker had reached lost its steps and operator

- **Found by:** A model tester.
- **Symptom:** A job exceeded its large worker, which was killed and forgotten during the replay. The refusal named
  layer 40, but had 6 steps, fewer than the 7 saved ones, no digest and no export.
- **Cause:** The leader kept the furthest failure as the refusal, although no remaining worker could reach its step.
- **Fix:** If the last replay fails before that step, the run is refused at its saved layer, as in bug 317. The counts
  are those of the replay's failure, which the message quotes.
- **Tests:** `MemoryFallbackTest.ARefusalThatNoReplayReachesMovesToTheSavedLayer`, and the slow
  `tests/faults/storage/refusal_beyond_saved_layer_drops_steps.py`.
- **Cost:** None.
