# Bug 314: `jobs` ignored an empty filter

- **Found by:** A model tester.
- **Symptom:** `jobs --until "$UNSET"` listed every job, so a cleanup script deleted all results. The same held for
  `--since`, `--state` and `--user`.
- **Cause:** The client omitted empty query parameters.
- **Fix:** Those options refuse an empty value. An empty `--name` is still a substring of every name.
- **Tests:** `tests/faults/clients/empty_filter_lists_all_jobs.py`.
- **Cost:** Scripts must omit an option to disable its filter.
