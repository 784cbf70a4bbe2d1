# Bug 302: an exported `PAULIMESH_TOKEN` failed every Slurm batch

- **Found by:** A model tester.
- **Symptom:** The batch failed with "the token is unknown or revoked".
- **Cause:** `sbatch` passes the environment on, and the variable overrides the token of the batch's own cluster.
- **Fix:** The script unsets it. `--cluster` already overrides `PAULIMESH_CLUSTER`.
- **Tests:** `test_batch_ignores_the_token_of_another_cluster`.
- **Cost:** None.
