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

**Open.** A member that is overwritten while its supervisor is dead or paused, and whose worker runs, looks like one that
has caught up. Its records are restored later, but their files are deleted. That takes a member that is down, a
rolled-back disk, and a third machine that is unreachable and then returns without its supervisor. A confirmation by each
supervisor would close it, but `cluster up` leaves no supervisor running, so its files would never be deleted.
unsupervised_member_loses_files_after_rollback is expected to fail.
