# Bug 176: a member that skipped writes was copied, and outvoted the complete one

**Symptom.** A model tester found it. One flipped bit in the leader key's creation revision lost every later job.

**Cause.** Each member evaluates a transaction's conditions itself. The join accepted such a Raft leader, and reads went
by the median revision.

**Fix.** `find_diverged_members` compares the members' histories (bug 2). One that lacks a transaction which another had
before supplies no snapshot, is ignored by reads, and is removed once two others respond, even if it is in the majority.
The vote ignores creation revisions: before the first skipped write, it let two damaged members evict the intact one.
The leader also keeps the revision in which it created its key: it had read the damaged one back, so that its writes
succeeded on the damaged members alone. The new test failed in 3 of 27 runs before these two changes.

**Tests.** operations/diverged_member_erases_confirmed_jobs (slow); test_live_etcd_damage.py.

**Cost.** While only two members run and one has diverged, the cluster may confirm nothing.
