# Bug 1123: a refused tolerance job reports a layer beyond its circuit

- **Found by:** A model tester.
- **Symptom:** `error.layer` is 54 in a circuit of 8 layers, while the message names layer 6.
- **Cause:** The field was the run's position, which counts the layers of all levels. Checkpoints and replays need that position.
- **Fix:** A run's statistics carry the layers of its earlier levels, and the result subtracts them. An outcome of an earlier release lacks that count, and
  keeps its `layer`. The status of a running job and `saved_layer` still count all levels.
- **Tests:** `test_refusal_of_a_tolerance_job_names_a_layer_of_the_circuit`, locally and on a cluster.
