# Bug 1153: a split that develops over seconds isolates workers of its larger side

- **Found by:** A model, when a fault script's commands were delayed by load.
- **Symptom:** The job stayed `paused` for 30 to over 60 s after the split was complete, in 5 of 7 runs.
- **Cause:** The first failed link isolated a worker of the later larger side. The next attempt had two members on each side,
  so the probes gave no majority, and one more worker was isolated. By the next failure the first had returned.
- **Fix:** The leader remembers the failed links for which it has isolated a worker. Until 30 s after that isolation, the
  worker counts toward the side opposite to them, and it returns once their other ends are all isolated. Of two equal sides,
  one is isolated at once.
- **Result:** The long pause did not repeat without the fix in six later runs, so the script alone does not show the fix. In four
  runs of each build with a record of the isolations, two of each began with workers of the larger side. Without the fix, all
  three of them were then isolated, and the whole smaller side after 30 to 49 s. With it, exactly the smaller side was isolated
  at the second interruption, after 7 to 9 s.
- **Cost:** If a worker has lost its links to exactly half of the members, and only its probe arrives, a whole half is isolated
  for 10 s, and not one worker.
- **Tests:** `SplitTest.AWorkerThatTheFirstFailedLinkIsolatedCountsTowardItsSideAndReturns`,
  `SplitTest.OneOfTwoEqualSidesIsIsolatedAtOnce`, and the slow `gradual_split_pauses_job.py`.
