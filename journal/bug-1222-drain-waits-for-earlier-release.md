# Bug 1222: a drain waits for a worker of an earlier release (open)

- **Found by:** A model tester.
- **Symptom:** After `catalog accept`, with the only free target on 0.6.0, `drain --wait` had not ended after 40 s, and gave no reason.
- **Cause:** Since bug 1019, a drain waits for copies of the files of missing writes. The leader knows only their names, and a
  worker of an earlier release discards such a copy, so `order_copies` skips it as a source and as a target.
- **Why it is open:** Without the wait, the last copy of those files can be removed, which is worse.
- **Remedy:** Upgrade the workers, or give the files up with `catalog discard`.
- **Test:** The slow `operations/drain_waits_for_earlier_release.py`.
