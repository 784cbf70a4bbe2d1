# Bug 155: small faults of the command line and Python

- **Found by:** A model tester.
- **Symptom:** `--since 2027-01-08Z` was rejected; `result(timeout=0)` timed out for an ended job, and a progress bar
  delayed a timeout in an outage; submitting a directory raised `JSONDecodeError`; `--output` replaced a dangling link;
  `--help > /dev/full` exited with 0; an unknown null field was accepted; `check-qasm` had no memory limit (part of bug
  154).
- **Cause:** Each lacked its check.
- **Fix:** Each is now handled as the manual says. `resume` and `extend` already obey the limit of active jobs.
- **Slow transfers:** A client that kept an upload or an export advancing, however slowly, kept its share of the
  coordinator's memory. Now a transfer that is 5 s behind a minimum rate is preempted, but only for a request that needs
  its memory. A user without a task is blocked only while a gate's oversize task runs, so only that download is ended.
  Suspending an export was rejected: it would have to import its slice again, and rely on the order of the terms.
- **Cost:** At a memory limit, a download below 1 MB/s or an upload below 64 kB/s can fail, and has to be repeated.
- **Tests:** `tests/local/test_command_line.py`, `tests/cluster/test_batches.py`, `python/tests/test_execution.py`.
  `slow_exports_block_other_users.py` and `slow_uploads_block_other_users.py` in `tests/faults/clients`,
  `MemoryGateTest`, `TransferLagTest`.
