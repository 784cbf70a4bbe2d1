# Bug 42: `submit` delivered an extended job's result for the unchanged file

- **Found by:** A model tester.
- **Symptom:** A file of 3 steps got a result of 8.
- **Cause:** `extend` changes the job that the request id names.
- **Fix:** The status has `repeat`, which `submit` compares with the file's after it has fetched the result. If they
  differ, it submits the file under a request id derived from the first. That covers `--wait` and refused or cancelled
  extensions. A wrong file of an earlier release is recomputed.
- **Tests:** `tests/faults/clients/output_directory_delivers_extended_result.py`, `tests/cluster/test_batches.py`.
- **Cost:** One more request for a job with `keep_operator`.
