# Bug 280: a forced start with fewer etcd machines lost confirmed writes

- **Found by:** A model tester.
- **Symptom:** After going from three etcd machines to one, delivered results were gone, and a revoked token was valid.
- **Cause:** If the remaining machine stopped first, the other two went on confirming writes. Its `--force-new-cluster`
  looked only for a quorum among the etcd machines of the new file, and so dropped them.
- **First attempt:** 0.4.0 only added steps to the manual. Without them the writes were still lost.
- **Fix:** A supervisor without the etcd role reports its disk too. A forced start asks all machines of the file, and the
  voters that only its disk lists. It is refused if one of them may have a transaction that the disk lacks, also in its log
  alone, or runs a retired member. If the file retires voters, silence is no evidence of a loss, so the compared disks must
  intersect every majority. They are counted by member id, since a machine that was retired earlier keeps its data too.
- **Not chosen:** Fetching the later disk automatically needs a transfer of up to 8 GiB between supervisors. The refusal
  names the copy instead. The tester's script, which expects the first forced start to succeed, now stops at the refusal.
- **Limit:** A silent machine that keeps the etcd role, or is replaced by another, counts as lost: that is the option's
  purpose. If it returns with later writes, it keeps them and stays out.
- **Tests:** `tests/faults/operations/fewer_etcd_machines_lose_confirmed_jobs.py` has the tester's order of stops, five
  refusals and the remedy; `etcd_force_policy_test.cc`. `test_orderly_reduction_to_one_etcd_machine_keeps_the_jobs` has
  the order of the manual.
- **Cost:** Retired machines must run during the forced start. Each check waits up to 2 s for every 64 silent machines.
  An unconfirmed transaction in another log also causes a refusal.
