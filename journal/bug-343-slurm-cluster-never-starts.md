# Bug 343: a cluster that never started held its Slurm allocation for three timeouts

- **Found by:** A model tester, as a lead.
- **Symptom:** The wait for the workers, the listing of jobs and `submit` each ran into a timeout of 300 s.
- **Cause:** The first two ignored their failures. A failed listing also skipped the demotion of outdated jobs.
- **Fix:** The first failure ends the batch.
- **Tests:** `test_batch_ends_after_one_timeout_if_the_cluster_never_starts`.
- **Cost:** One request a second while nodes are missing.
