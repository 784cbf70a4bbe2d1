# Bug 140: a batch stopped when one of its jobs was deleted

- **Found by:** A model tester.
- **Symptom:** The other jobs got no files.
- **Cause:** Every error but an outage ended the command.
- **Fix:** An error that concerns one job fails only that job, with `--output-directory` and with `--wait`.
- **Tests:** `tests/faults/clients/output_directory_stops_when_one_job_is_deleted.py`, `tests/cluster/test_batches.py`.
