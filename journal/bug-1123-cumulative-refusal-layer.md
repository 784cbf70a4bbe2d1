# Bug 1123: a refused tolerance job reports a layer beyond its circuit

**Open.**

- **Found by:** A model tester.
- **Symptom:** `error.layer` is 54 in a circuit of 8 layers, while the message names layer 6.
- **Cause:** The field is the run's position, which counts the layers of all levels.
- **Attempt:** `RefinedPropagation::update_totals` stores the layers of earlier levels in a new field of `RunStatistics`, which `ResultWriter` subtracts.
  That gave a layer of the circuit, locally and on a cluster. It was not merged, since there was no time for the unit tests of all components that store statistics.
- **Test:** `test_refusal_of_a_tolerance_job_names_a_layer_of_the_circuit`, an expected failure.
