# Bug 10: a rolled-back disk outvoted a write, whose holder was erased

**Symptom.** A model tester found it. A confirmed job was gone.

**Cause.** Two machines cannot detect the rollback, and the third erased itself.

**Fix.** By the history of bug 2 the third stays out and keeps its disk, and `--force-new-cluster` serves it. Its last
transaction is taken from the database, and from the condition of the last one in its log.

**Tests.** operations/rolled_back_disk_outvotes_write; test_etcd_membership.py.

**Cost.** The two machines still serve without the write until an operator chooses. Bugs 193 and 194 complete the fix.
