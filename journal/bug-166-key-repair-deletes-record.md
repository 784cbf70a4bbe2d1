# Bug 166: the repair of a key deleted another record

**Symptom.** A model tester found it. `checkpoints/ID/1` became `checkpoints/ID/0` on one member, and point 0 lost its
operator.

**Cause.** The repair deleted the damaged key on all members.

**Fix.** If any member has another value under that key, the repair writes it again. The deletion is conditional on the
damaged value. In a vote, a damaged entry no longer hides the intact one with its key.

**Tests.** operations/key_repair_deletes_intact_record; `PageVoteTest`.

**Cost.** None.
