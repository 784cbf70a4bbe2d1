# Bug 162: dropped or narrowed checks

Found by models, in [an audit](promise-audit-3.md#changed-tests) and in the journal. It is a gap in the tests, with no
known wrong behaviour. It is open, and no fix was tried.

- No test bounds the message phases of orbit rounds.
- The cost of saves is checked only at a run's end.
- `SlowWorkerGivesTermsToTheOthers` covers only orbit rounds.
- `test_extension_keeps_a_priority_that_is_set_meanwhile` relies on sleeps. If the extension reads the record after the
  last change of priority, the test passes without its race.
- Four fixes have no test of their timing on real processes: ff8150b, the fetch of a job's text under a paused leader,
  the endless resize of ccde5fb, and directory syncs under a power loss.
