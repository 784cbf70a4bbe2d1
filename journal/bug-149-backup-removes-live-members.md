# Bug 149: a restored backup's supervisors removed all live members

**Symptom.** A model tester found it. It showed in 1 of 7 runs.

**Cause.** A restored member could become the live Raft leader (bug 4), and the spare supervisors then removed the
members that their file did not list.

**Fix.** Those of bugs 4 and 20: the copies never reach the live cluster, and no member that responds is removed.

**Tests.** test_etcd_membership.py, `EtcdJoinPolicy`.

**Cost.** None.
