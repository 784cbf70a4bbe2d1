# Bug 19: with one slow disk a member never rejoined

**Symptom.** A model tester found it. It was removed about ten times, and could log `etcd_member_voting`.

**Cause.** Membership changes timed out after 1 s and were committed later. Any running process counted as voting.

**Fix.** They get 12 s, and a learner that was added but never started is adopted. The event follows a linearizable read
through the member itself.

**Tests.** operations/slow_disk_prevents_rejoin.

**Cost.** None.
