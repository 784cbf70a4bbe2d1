# Bug 4: a backup on spare hosts voted in the live cluster

**Symptom.** A model tester found it. The live cluster confirmed jobs with one machine, and lost them.

**Cause.** The restored members dialed their stored peers under the original member ids.

**Fix.** As for bug 3. The new cluster has another id, its snapshot lists no old URL, and its log deletes the leader's
key, whose URL is the original's.

**Tests.** install/restored_backup_votes_in_live_cluster; test_etcd_membership.py.

**Cost.** None.
