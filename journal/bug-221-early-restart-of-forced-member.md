# Bug 221: a forced member that restarted before its first election stayed down

**Symptom.** A model tester found it. The member waited for the two lost machines.

**Cause.** etcd 3.4 removes the previous members from its database at once, but stores the rebuilt one only after the
election. Without a stored voter, the start policy required a majority of the configured machines.

**Fix.** A rebuilt disk without stored members counts as its cluster's only voter.

**Tests.** operations/early_restart_blocks_forced_member.
