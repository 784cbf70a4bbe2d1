# Bug 1145: with `resources.workers`, a member that mostly pauses is not replaced

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A member that pauses for 85% of the time is never evicted from a run with `resources.workers` 3. 13 workers
  are idle. Eviction only asks for one member less, and never replaces the straggler.
- **Fix:** If the straggler cannot be dropped, because of `resources.workers`, memory or the index ceiling, the leader moves
  the run to as many workers without it. No recent straggler replaces another. The members also name a slow member whose
  share they cannot reduce, which they did only once it was below 5%.
- **Tests:** `ResizingTest`, `ShareBalancerTest.ASlowMemberKeepsTheTermsThatOthersCannotIndexAndIsNamed`;
  `pausing_member_stays_beside_idle_workers.py`, which is slow.
- **Cost:** One move of the straggler's terms, over its own link.
