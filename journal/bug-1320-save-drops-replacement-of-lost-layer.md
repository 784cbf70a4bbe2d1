# Bug 1320: a save was discarded for a checkpoint of the same step that had lost its files

- **Found by:** A model, by reading. The simulated cluster showed it; it was not repeated on real processes.
- **Symptom:** A run restored its layer, the files were lost, and it was suspended before its next step. `save` succeeded, and the
  job then paused for the missing files.
- **Cause:** `collect_saved_part` compared only the step indices.
- **Fix:** At the same step, a save replaces another attempt's checkpoint that has a missing file. An earlier step never does,
  since the holders may return, and `saved_layer` would fall.
- **Test:** `PlannedStopTest.ASaveReplacesALostCheckpointOfTheSameStep`.
