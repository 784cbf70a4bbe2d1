# Bug 384: a restored cluster with one etcd machine deleted the original's jobs

- **Found by:** A model tester.
- **Symptom:** For the first seconds, a backup on spare hosts forwarded all requests to the original cluster's leader.
- **Cause:** Only a rebuild deletes the `leader` key (bug 4), and the only member started from its disk on any host.
- **Fix:** The only member is also rebuilt if its peer URL has changed. If no other is configured, that has no delay.
- **Test:** `tests/faults/operations/restored_single_member_forwards_to_original.py`.
- **Cost:** Such a start copies the database, and keeps up to two `replaced-N`. That includes each Slurm allocation with
  another first node.
