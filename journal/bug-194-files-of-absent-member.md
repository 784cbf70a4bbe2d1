# Bug 194: the leader deleted files that only an absent etcd member referred to

**Symptom.** A model tester found it. After a rollback, `--force-new-cluster` restored a job whose operator was on no disk.

**Cause.** Both sides have the same store id, so the side without the job deleted its files as unreferenced.

**Fix.** Until all configured etcd members have voted in its term, a leader deletes only files that it has seen
referenced, that its own attempts wrote, or whose job it deleted. The others are retained, and do not delay a drain.

**Tests.** operations/chosen_side_has_lost_its_files; `RecoveryTest.RetainsUnknownFilesUntilAllEtcdMembersHaveVoted`.

**Cost.** Leftovers of earlier terms use disk space until the absent member returns or is replaced. A file that both
sides refer to is still deleted when the running side drops it.
