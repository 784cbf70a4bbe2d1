# Bug 471: a result with `output_repetitions` has no `time_step`

- **Found by:** A model tester.
- **Symptom:** The manual promises `time_step` as in the job. With `output_steps`, time dependence or a `prepare` in the
  circuit, the result has it only as `model.time_step`.
- **Cause:** The writer takes it from `Job::time_step`, the duration of one repetition, which an unrolled circuit lacks.
- **Tried:** The field was added to such a result, which the Python package of 0.5.0 then read. That takes `time_step` to
  mean consecutive repetitions: `to_dataframe` labelled the values at times 0.2 and 0.4 both with 0.1, without an error. No
  value of `times` corrects that, since it applies to all points. Another `format_version` would make earlier packages
  reject these results. Both are worse than the missing field.
  The field was added once more for 0.7.0 and removed again, since the package of 0.6.0 reads it in the same way. Adding
  `"times": null` would turn the wrong labels into a `TypeError`, which still breaks working programs.
- **Fix:** The document is unchanged, and the manual now says where the time step is. `Result.time_step` reads
  `model.time_step`, so it is set for every model.
- **Tests:** `tests/faults/physics/result_with_output_steps_lacks_time_step.py`.
