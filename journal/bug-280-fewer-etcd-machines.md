# Bug 280: the procedure for fewer etcd machines lost confirmed writes

- **Found by:** A model tester.
- **Symptom:** After going from three etcd machines to one, delivered results were gone, and a revoked token was valid.
- **Cause:** The manual said to stop all machines, in no order. If the remaining one stopped first, the other two went on
  confirming writes, which its `--force-new-cluster` dropped.
- **Fix:** The procedure first reduces the running members to a bare majority and confirms a write. Each of them then has
  all earlier writes, and is needed for any later one. The code is unchanged, since a forced start cannot tell stopped
  machines from lost ones.
- **Limit:** A forced start without those steps still drops such writes. The retired members' directories are not touched,
  and in one run a forced start of one of them restored the job and the revocation. Files on workers may be gone by then.
- **Tests:** `tests/faults/operations/fewer_etcd_machines_lose_confirmed_jobs.py`, which fails with `--unordered`.
- **Cost:** Two more steps for the operator.
