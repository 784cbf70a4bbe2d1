# Bug 1000: a new leader trusted the only etcd member that responded

- **Found by:** A model tester, in 0.6.0. The fix of bug 620 had only delayed it by 30 s.
- **Symptom:** A link fails, so a coordinator reaches only a member with flipped bits. After 30 s it answered 401, 404 and 409
  for intact tokens and results. With a damaged `transaction` record it delivered a job that only that member stored, and the
  next leader stopped with `catalog_behind`. Tombstones had already ended the deletion of files.
- **Cause:** The wait for a second copy had an expiry. Nothing at all was compared if the one response had valid checksums,
  as has a member that skipped writes.
- **Fix:** With several voters, a leader's first read and each read of a damaged record need two members. After 10 s without
  a second one the leader resigns, and leaves the others 10 s to win.
- **Tests:** `install/leader_reaches_only_damaged_member.py` failed before, after 45 s; `SingleEtcdResponse.*`.
- **Cost:** A coordinator that reaches one member cannot begin a term, even if that member is intact. Such a fail-over takes
  10 s longer.

| Option | Verdict |
|---|---|
| Wait without resigning | The coordinator keeps the lease, although another reaches two members |
| Read the leaderless member's copy without a quorum | It repairs a record of the same revision, but no fencing key |
| Require two members for every read | One slow member beside a lost one would stop all results, whose checksums suffice |

**A wrong guess.** The test first expected service while the link stays cut. The next leader then reaches the damaged member
and one intact one. The first skips its writes, and no third response decides between them, so the cluster answers 503 until
the link returns. That takes two faults and loses nothing, and was left.
