# Bug 342: a power loss could leave a job of a Slurm batch with the lowest priority

- **Found by:** A model tester, as a lead.
- **Symptom:** With an empty `priorities/ID`, the next allocation recorded -1000000 as the job's own priority.
- **Cause:** The file was not synced before the cluster stored the lowered priority.
- **Fix:** The script syncs the file and its directories first.
- **Tests:** `test_only_jobs_of_present_files_keep_their_priorities` empties the files that a mock of `sync` has not seen.
- **Cost:** One `sync` command for each active job at the start of an allocation.
