# Bug 427: a model with separate steps had no `initial_values`

- **Found by:** A model tester.
- **Symptom:** The field was absent with time dependence or `output_steps`.
- **Cause:** It depended on `Job::time_step`, which an unrolled circuit lacks.
- **Fix:** It depends on the model. `time_step` stays absent beside `output_repetitions`, since clients derive equal
  steps from it; `model` has the value, and the manual now says so.
- **Tests:** `test_model_with_separate_steps_has_initial_values`.
- **Cost:** `to_xarray` of an earlier Python package fails on such a result with several `output_steps`.
