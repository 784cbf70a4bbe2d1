# Bug 155: small faults of the command line and Python

- **Found by:** A model tester.
- **Symptom:** `--since 2027-01-08Z` was rejected; `result(timeout=0)` timed out for an ended job, and a progress bar
  delayed a timeout in an outage; submitting a directory raised `JSONDecodeError`; `--output` replaced a dangling link;
  `--help > /dev/full` exited with 0; an unknown null field was accepted; `check-qasm` had no memory limit (part of bug
  154).
- **Cause:** Each lacked its check.
- **Fix:** Each is now handled as the manual says. `resume` and `extend` already obey the limit of active jobs.
- **Open:** A client that keeps an upload or an export advancing, however slowly, keeps its share of the coordinator's
  memory limit. One that is silent for 30 s loses it.
- **Tests:** `tests/local/test_command_line.py`, `tests/cluster/test_batches.py`, `python/tests/test_execution.py`.
  `tests/faults/clients/slow_exports_block_other_users.py` shows the open fault for exports; uploads have no test.
