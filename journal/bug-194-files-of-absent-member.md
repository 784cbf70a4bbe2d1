# Bug 194: the leader deleted files that an absent etcd member referred to

**Symptom.** A model tester found it. After a rollback, `--force-new-cluster` restored a job whose operator was on no
disk. The same happened to a job that both sides knew once the running side had extended it, and when the other side's
member still ran.

**Cause.** Both sides have the same store id, so the running side deleted what it did not, or no longer, refer to.

**Fix.** Until all configured etcd members have voted in its term with the same history, a leader deletes only files that
were written in that term, or whose job a user has deleted. The others are retained, and do not delay a drain. After a
member returns, the leader waits 10 s, in which its supervisor restores an overwritten database (bug 192).

**Tests.** In tests/faults/operations: chosen_side_has_lost_its_files, running_side_deletes_shared_operator,
diverged_member_keeps_running; `RecoveryTest.Retains*`.

**Cost.** Leftovers of earlier terms, and one earlier saved layer of each run, use disk space until the absent member
returns or is replaced.

**Without a supervisor.** A member that was overwritten while its supervisor was dead or paused looked like one that had
caught up, so its files were deleted. The leader now also asks each supervisor's status port whether its member runs and
its last snapshot has been compared with the previous database. Files stay while a supervisor is silent. `cluster up`
leaves no supervisor running, so its leader asks none. The test is unsupervised_member_loses_files_after_rollback.

**Superseded** by [tombstones](tombstones.md), after this retention had caused bug 520.
