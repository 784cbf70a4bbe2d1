# Bug 459: a new leader ordered an ended attempt on workers of another spread run

- **Found by:** Seed 551 of `RandomScheduleTest`, with "two spread runs share worker". The fixes of bugs 436 and 438 only
  changed that seed's schedule.
- **Symptom:** An attempt exceeded its capacity before a resize took effect. The leader removed it, and gave its workers to
  another spread run. The next leader ordered it on those workers again, until they had reported.
- **Cause:** The member keeps its final report until the run's outcome is durable, so the new leader adopted the attempt.
  It took the joining members, which reported nothing, for members that still lack their first order.
- **Fix:** The adoption removes such members if another has ended in an epoch before the resize.
- **Tests:** `AdoptionTest.AnAttemptThatEndedBeforeItsResizeIsNotOrderedOnItsJoiningMembers` fails without the fix.
- **Cost:** None was measured.
- **Other seeds:** With `PAULIMESH_NIGHT_SEEDS=10`, 15 of the 50 cases of `NightTest` missed a bound on performance before
  this fix: 12 on the night's length (by up to 29%), 3 on the accuracy of a predicted end (two of them among those 12),
  and 2 on the number of restarts for memory (3 against 2). Every job succeeded, and the promise checker found no violation.
