# Bug 275: a restore or a move of terms changed a result's bits

- **Found by:** A model tester, in the fix of bug 238. No release had it.
- **Symptom:** A 12x12 Hubbard job of 38 steps at cutoff 6e-6 gave 0.5506916858, but 0.5506283228 after a worker was
  killed, and 0.5506216311 when it was extended from 36 steps.
- **Cause:** Whether a span rounds its addends follows the norm that the previous span skipped. The pass that verifies
  restored or moved terms counted as a span that had skipped nothing.
- **Fix:** A span without gates keeps that norm.
- **Tests:** `OrbitPlannedMapTest.KeepsTheBitsOfOneWorker`, which failed without the fix, and
  `NormBalanceTest.RoundingFollowsTheLastScalingSpanThroughACheckpoint`.
- **Cost:** The span after a restore or a move can now round its addends, as it does without one. The effect on time and
  traffic was not measured.
