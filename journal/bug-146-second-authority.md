# Bug 146: `credentials` on another machine replaced its administrator token

- **Found by:** A model tester.
- **Symptom:** That coordinator rejected the administrator after a restart.
- **Cause:** Without `ca.pem` a second authority and token were created.
- **Fix:** The command refuses, before it writes, if a machine's `ca.pem` is not the authority's, or only a machine has
  the token.
- **Tests:** `tests/faults/install/credentials_on_other_machine_replaces_token.py`,
  `tests/local/test_deployment_file.py`.
