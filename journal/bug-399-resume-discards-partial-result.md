# Bug 399: `resume` with a higher capacity deleted a paused job's long partial result

- **Found by:** A model tester.
- **Symptom:** The job kept its 2,000 saved steps, but `result --partial` fell to 511 of them.
- **Cause:** Only a new leader took the partial results' files from the manifests. After a restart of the job they were
  unreferenced, and deleted.
- **Fix:** The restart of an active job takes them from the manifests that it keeps.
- **Limit:** From the code, these files are still deleted when a job ends. After a `resume` or `extend` of such a job, its
  partial result has only the steps in its manifests until a run starts.
- **Test:** `tests/faults/storage/resume_discards_partial_result.py`.
- **Cost:** None.
