# Bug 458: each new leader restarted the timeout of a final operator's copy

- **Found by:** A model tester.
- **Symptom:** The only holder of a final operator was cut off. Under leaders of 8 s each, the job was still `running`
  after 52 s.
- **Cause:** The fix of bug 364 measured no stall for a run without an attempt.
- **Fix:** A final operator whose copy fails counts toward `stall_seconds`, and a new leader shortens the timeouts for the
  pause and for the recomputation by that. The script's job now pauses or succeeds after 14 s.
- **Limit:** As in bug 364, each leader has to see a copy fail itself. A copy that hangs, while its target reports no
  unreachable peer, fails only at its own timeout, which starts again under each leader; see bug 1464.
- **Tests:** `tests/faults/capacity/leader_changes_hide_final_copy_stall.py`,
  `ReplicationTest.NewLeadersContinueTheTimeoutOfAFinalOperatorsCopy`. Both fail without the fix.
- **Cost:** At most five writes of the job's record for each such stall.
