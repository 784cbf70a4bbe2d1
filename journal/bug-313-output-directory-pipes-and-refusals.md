# Bug 313: `--output-directory` replaced the result of another pipe, or the refusal of another file

- **Found by:** A review of the fix of bug 303.
- **Symptom:** `submit <(generate 4)` and `submit <(generate 8)` with one output directory left only the second result.
  A refusal, with its completed repetitions, was replaced by the result of any job file with the same name.
- **Cause:** The fix of bug 303 protected only successes, and compared canonical paths, which are empty for every pipe.
- **Fix:** Refusals are protected too, and a job without a canonical path is identified only by its text.
- **Tests:** `tests/faults/clients/output_directory_replaces_result_of_pipe_or_refusal.py`, which fails on 5cd4fc1 in
  both cases.
- **Cost:** To retry a refused job with an edited copy in another directory, the user must first remove the refusal.
