# Bug 300: a Slurm batch refused a job because its nodes started late

- **Found by:** A model tester.
- **Symptom:** With three of four nodes 30 s late, a job that fits them was refused, also by the repeated command.
- **Cause:** The script submitted when the first node served, and the leader knows only workers that have registered.
- **Fix:** The script waits for all workers, for at most `MAX_OUTAGE_SECONDS`.
- **Tests:** `tests/faults/operations/slurm_batch_refuses_job_before_nodes_register.py`.
- **Cost:** The script polls every 5 s. A node that never starts delays each allocation by `MAX_OUTAGE_SECONDS`.
