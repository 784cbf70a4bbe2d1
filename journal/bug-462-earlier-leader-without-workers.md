# Bug 462: an earlier leader stays without workers

- **Found by:** A model, as the remainder of bug 443.
- **Symptom:** A newer `cluster up` restarts a standby coordinator and all workers, and exits with 0. Jobs wait until
  the earlier coordinators stop leading.
- **Cause:** Only workers of the leader's arithmetic version compute, and nothing moves the leadership.
- **Rejected, without an implementation:** A refusal, since an earlier regression script upgrades in this order.
  Restarting the earlier coordinators, which stops processes that the user has left running. Revoking leases until the
  new coordinator wins, since a leader serves reads for as long as it believes that it has its lease.
- **Fix:** `cluster up` checks the outcome instead of predicting the leader. If no remaining worker has another release and the
  leader has an earlier arithmetic version, it restarts the earlier coordinators after all, since they can run no job. The check
  before a start omits the workers that the call removes.
- **Tests:** `tests/faults/operations/earlier_leader_without_workers.py` and `fewer_workers_leave_no_matching_release.py`.
