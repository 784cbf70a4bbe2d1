# Bug 162: dropped or narrowed checks

Found by models, in [an audit](promise-audit-3.md#changed-tests) and in the journal. It is a gap in the tests, with no
known wrong behaviour. One part is open.

| Gap | Test | Seen to fail |
|---|---|---|
| Message phases of orbit rounds | `PhasesFollowTheLongestSource`, `LayerWithOneCrossingGateTakesAtMostTwoPhases` | Not tried; they are in 0.3.0 |
| The cost of saves before a run's end | `max_cost_fraction` in `SaveScheduleTest` | The same |
| A slow worker in single rounds | `SlowWorkerGivesTermsToTheOthers` has both paths | The same |
| ff8150b | Its time limit is gone. `RefusesOnlyIfEveryMemberReportsAnExclusiveWorker` tests the successor | The same |
| The sleeps of `test_extension_keeps_a_priority_that_is_set_meanwhile` | It waits until the extension has connected to a paused worker | If the extension writes the record that it read first |
| A job's text under a paused leader | `WorkerSessionTest`, with the real session and two simulated coordinators | Without the retry |
| Directory syncs | `tests/faults/storage/confirmed_files_lack_directory_sync.py` reads the daemons' system calls | Without `fsync`, and without `fdatasync` |
| The endless resize of ccde5fb | Open: only `NewLeaderRestartsAMoveWhoseSourceRestarted`, on simulated workers. No event lets a test stop real processes within a move | |
