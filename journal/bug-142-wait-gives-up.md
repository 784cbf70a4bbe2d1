# Bug 142: `--wait` gave up between two results, and at a proxy's 502

- **Found by:** A model tester.
- **Symptom:** Exit code 1 during an outage.
- **Cause:** The first status request was outside the retry loop, and only 503 counted as an outage.
- **Fix:** Every request of a wait is retried, unless no certificate has ever been accepted. 502 and 504 select the next
  coordinator.
- **Tests:** `tests/faults/clients/submit_wait_gives_up_between_results.py`,
  `tests/faults/recovery/wait_stops_at_gateway_error.py`, `test_wait_outlasts_an_outage_at_its_start`.
- **Cost:** `result --wait` with a wrong address waits, and shows the error as its progress.
