# Bug 169: the last repetition of a gradient job was labelled as the first

- **Found by:** A model tester.
- **Symptom:** Also the terminal's tables and the live page showed every output step as step 1.
- **Cause:** The document had no trace of an unrolled job's repetitions.
- **Fix:** It has `output_repetitions`, which the tables, the plots and the live page use. The page joins the output
  steps into one series.
- **Tests:** `tests/faults/physics/last_repetition_of_gradient_job_labelled_first.py`,
  `tests/local/test_command_line.py`, `test_output_steps_are_one_series_at_their_repetitions`.
- **Cost:** A new field in such results. Files that earlier releases wrote keep their labels.
