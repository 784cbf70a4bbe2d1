# Bug 231: a deployment that shrank kept the votes of its former etcd machines

**Symptom.** A model reported the lead, and a script confirmed it. After two of five etcd machines were deleted from the
file, etcd still had five voters, so the loss of one of the three stopped the cluster.

**Cause.** Only a new member removed members that its file did not list.

**Fix.** A voter's supervisor removes a member that is not configured and does not respond, once all configured members
vote and all their supervisors have the same list. One outdated file therefore removes nobody.

**Test.** operations/removed_etcd_machines_keep_their_votes.

**Cost.** A read and a member listing on each etcd machine every 5 s, and an optional field in the supervisors' status.
