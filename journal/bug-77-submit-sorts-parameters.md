# Bug 77: `submit` sorted the parameters of a job with a `qasm` file

- **Found by:** A model tester.
- **Symptom:** A cluster's gradients were permuted against `parameter_names`.
- **Cause:** The text was embedded through a JSON tree with sorted keys.
- **Fix:** `set_json_member` splices the text in linear time, and leaves all other bytes. An ordered tree would be
  quadratic in the parameter count.
- **Tests:** `tests/faults/clients/submit_reorders_parameters_of_qasm_file_job.py`,
  `src/circuit/job_file/json_edit_test.cc`.
