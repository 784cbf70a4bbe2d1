# Bug 1464: frequent leader changes hide a copy that never starts

- **Found by:** A model, as the remainder of bug 458.
- **Symptom:** In the simulation, a final operator's copy was never reported by its target. Under leaders of 8 s each, the job
  stayed `running`.
- **Cause:** Such a copy fails only at its timeout of 10 s, which starts again under each leader.
- **Fix:** The time in which no target reports a required copy counts toward `stall_seconds`. A later leader pauses the job when
  the stall timeout is used up, and names the target.
- **Cost:** As in bug 458.
- **Test:** `CopyStallTest.FrequentLeaderChangesDoNotHideACopyThatNeverStarts`. There is no script on the real programs.
