# Bug 344: a repeated Slurm batch kept a refusal that late nodes had caused

- **Found by:** A model tester, as a lead, which another reproduced with a node that never starts.
- **Symptom:** With nodes later than `MAX_OUTAGE_SECONDS`, a job that fits them was refused, also by a repeated command that
  had all nodes.
- **Cause:** The wait of bug 300 is bounded, and `submit` reattaches to a refused job.
- **Fix:** The script records how many workers the leader knew at the submission, and resumes the refused jobs if that has
  changed. A batch that ends with such a refusal requeues itself.
  Waiting without a bound would let one failed node block jobs that do not need it.
- **Limit:** The first allocation still writes the refusal, which the next one replaces.
- **Tests:** `tests/faults/operations/slurm_batch_keeps_refusal_after_late_nodes.py`.
- **Cost:** A job that does not fit all nodes repeats its last step once for each change of that count.
