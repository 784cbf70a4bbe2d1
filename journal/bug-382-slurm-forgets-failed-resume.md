# Bug 382: the Slurm script never repeated a failed `resume`

- **Found by:** A model, by reading the fix of bug 344.
- **Symptom:** After one failed `resume`, all later allocations with that many nodes kept the refusal of fewer nodes.
- **Cause:** The script hid the error, and recorded the worker count regardless.
- **Fix:** It deletes the previous count first, and records the new one only if every `resume` has succeeded. Otherwise it
  prints the error, and requeues a batch that fails.
- **Test:** `test_failed_resume_is_repeated_by_the_next_allocation`, in which a wrapper of the program fails the command.
- **Cost:** A job that can never be resumed causes requeues, until two allocations have saved nothing.
