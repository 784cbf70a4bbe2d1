# Bug 1: a forced start dropped the last write, and its replacements undid all later ones

**Symptom.** A model tester found it. After a power loss and `--force-new-cluster`, every later job vanished when the
replacements joined. A revoked token was valid again.

**Cause.** etcd cuts the log at a commit index that it syncs late, although the database has applied the entry. Learners
replayed the shorter log, diverged and outvoted the survivor.

**Fix.** The launcher no longer uses etcd's option. It writes a snapshot of the database and a log with all later
entries, under a new cluster id, and sets the old directory aside (`etcd_rebuild.cc`). Learners get the database, and
are promoted only if their records equal a voter's. Raising the commit index alone was rejected: it keeps the cluster
id, the old URLs and the upstream bugs of 150.
If a learner differs, as beside a member that an earlier release forced, its supervisor appends entries until etcd sends
the database instead.

**Tests.** operations/replacements_undo_writes_after_force, operations/force_new_cluster_discards_synced_write;
test_etcd_membership.py.

**Cost.** A forced start copies the database. A promotion reads all records. The launcher writes etcd's log and snapshot
formats; only 3.4.23 was run.
