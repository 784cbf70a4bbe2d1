# Bug 237: a test of etcd damage failed in about half of its runs

- **Found by:** Repeated runs of the system tests, after CI had failed without naming the test.
- **Symptom:** `test_learner_whose_log_gives_other_records_receives_the_database` failed in its setup, in 2 of 3 runs of
  the suite and in 14 of 24 runs of that setup alone. It is the likely cause of that failure of CI.
- **Cause:** etcd 3.4 still served the original value after its bit was flipped in the database, until one more commit.
  Its read buffer keeps the first record of the last commit. The product is not affected.
- **Fix:** `commit_databases` commits twice. No check changed. The setup then passed 24 of 24 runs. `make test` now ends
  with the list of its failures, and runs no test with a real-time limit beside a compiler.
