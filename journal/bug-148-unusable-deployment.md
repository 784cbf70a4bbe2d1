# Bug 148: deployment files that cannot work were accepted

- **Found by:** A model tester.
- **Symptom:** Daemons restarted without end, or were unreachable.
- **Cause:** `listen` and `memory` were not validated.
- **Fix:** The reader checks them, ports in `host`, mixed IP versions and two daemons on one port. An IPv6 host listens
  on `::`. `credentials` refuses a certificate that lacks a changed `host`.
- **Tests:** `tests/faults/install/accepted_deployment_never_serves.py`, `tests/local/test_deployment_file.py`.
