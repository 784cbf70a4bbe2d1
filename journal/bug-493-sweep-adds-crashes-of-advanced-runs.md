# Bug 493: a sweep added up the crashes of runs that had advanced

- **Found by:** A model, from the code.
- **Symptom:** In the simulation, run 0 crashed its worker twice and run 1 once. Run 0 then advanced, and the second crash
  of run 1 failed the job with "crashed a worker 3 times without advancing".
- **Cause:** The job had one count, which was reset only when all crashed runs had advanced.
- **Fix:** The history also has each run's crashes. When a run advances, the count falls to the highest one of the others,
  and only their machines remain.
- **Rejected:** Resetting the count whenever a run advances: a run that always crashes would not fail its job while others
  that share its worker recover.
- **Tests:** `SweepCrashTest.TheCrashesOfARunThatHasAdvancedDoNotCount` fails without the fix.
  `SweepCrashTest.ARunThatAdvancesKeepsTheCountOfAnother` guards against the rejected reset, across a leader change.
- **Cost:** One more member, `runs`, in the record's `crashes`. An earlier record lacks it, so its count starts again when
  one of its crashed runs advances.
