# Bug 221: a forced member that restarted before its first election stayed down

**Symptom.** A model tester found it. The member waited for the two lost machines.

**Cause.** etcd 3.4 removes the previous members from its database at once, but stores the rebuilt one only after the
election. Without a stored voter, the start policy required a majority of the configured machines.

**Fix.** A rebuilt disk without stored members counts as its cluster's only voter.

**Tests.** operations/early_restart_blocks_forced_member.

**A flake of the test.** It waits for "removed member" in etcd's log, and once missed it. etcd commits its database in
batches, so a kill right after the first election can leave a file without members. The next forced start then removes
none, and works. With `--backend-batch-interval=3s` the script failed in its second round. It now requests a hash, which
commits the batch, before each kill, and passes all five rounds with that interval.
