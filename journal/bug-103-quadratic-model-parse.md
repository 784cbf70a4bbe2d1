# Bug 103: a model was parsed in quadratic time

- **Found by:** A model tester.
- **Symptom:** `submit` failed for 260,000 terms, and blocked other users.
- **Cause:** The callback parser of nlohmann scans the parent array after each object. The client had a fixed timeout,
  and each retry was parsed again.
- **Fix:** The tree is gone (bug 99): 400,000 terms are submitted in 5 s. A client waits while the leader answers a
  probe, and a retried submission is looked up before its parse.
- **Tests:** `tests/faults/clients/one_job_blocks_other_users_submissions.py`,
  `tests/faults/clients/submit_never_succeeds_for_slowly_parsed_job.py`,
  `tests/faults/connectors/model_terms_parsed_in_quadratic_time.py`,
  `HttpClientTest.WaitsForASlowResponseWhileTheServerAnswersProbes`.
