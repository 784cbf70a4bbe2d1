# Bug 317: a refusal whose operator could not be restored lost its steps

- **Found by:** A model tester.
- **Symptom:** After its large worker was forgotten, a job was refused at its saved layer, after 10 steps. The result
  had 2 steps and no digest.
- **Cause:** The result and the digest of a refusal came from an attempt that held the whole operator. If none could,
  the leader used the last reported result, which was that of a failed recomputation from layer 0.
- **Fix:** If the checkpoint is of the refused step, the members no longer load it. They take the steps from its state
  file, and compute the digest while they read its term files. The counts of a failed restore stay those that the run
  had reached, as the manual says. A refusal beyond the saved layer still needs a replay.
- **Tests:** `tests/faults/storage/refusal_after_forget_drops_completed_steps.py`.
  `WorkerTest.TheDigestOfASavedRefusedOperatorEqualsThatOfTheTerms` compares the digest with that of the loaded
  operator.
- **Cost:** That attempt relies on the files' checksums, and does not compare the terms' count and norm with the ledger.
