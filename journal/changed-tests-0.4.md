# Existing tests that 0.4.0 changed

A model that did not write a change read it.

| Test | Change | Second reading |
|---|---|---|
| `test_previous_result.py`, `test_stored_formats.py` | They ask for `previous` instead of the export's fallback (bug 49) | As strict |
| `test_promotion_survives_crash_of_idle_cluster` | It erases a disk, since an intact member is no longer promoted (bug 18) | As strict |
| `test_ising_model_on_listed_bonds_with_a_ramp` | It lists the state that `"neel"` gave (bug 171) | As strict |
| `error_estimate_test.cc` | Its cases set the margin 1, and a new one has 1.5 | As strict |
| `CapacityTest.RefusesOnlyIfEveryMemberReportsAnExclusiveWorker` | It bypasses the try on one worker (bug 123) | As strict |
| Two digests in `benchmarks/workloads.py` | Arithmetic 5 | As strict |
| `StreamingPolicyTest.StepAfterAMoveIsStreamedInARunWithCorrections` | Cutoff 0, since a truncating run now reads the table after each step | Weaker, if cutoff 0 disables corrections. The policy depends only on `computes_corrections`, which the test now asserts |
| `GradientTest.TermsKeptForTheGradientChangeTheValueByAboutTheCutoff` | Its one point changes by 1.12 cutoffs, and the earlier arithmetic fails that bound at 46.5% of nearby points. It now has 100 points | The old test was wrong: on the same 100 points, the binary of 34befef meets its bound at 59 and 0.4.0 at 56, with RMS changes of 1.32 and 1.41 cutoffs and maxima of 5.1 and 3.6. The test requires 54. Its other bounds were loose, and are now 1.5 cutoffs instead of 2, and an error ratio of 1 instead of 1.15 (measured: 0.93) |
| `RefusalTest.Memory` | It no longer asserts `required_count > capacity`, which held because the count was invented (bug 131), and bounds both by the real peaks | Weaker in that respect, which is the symptom of the open bug 223, and otherwise stricter |
| `SavedOperatorTest.NoSweepSeparatesRotationsThatCancel` | New in 0.4.0, and replaced by two tests with bug 186 | As strict. Both still compare the operator at every sweep to 1e-12, with exact step counts, on five jobs instead of one. The old count of 3 was bug 186 |
| `StreamedRoundTest.MapFromThePilotRunLastsForTheWholeJob` | It failed once under ASan with 16.07 bytes for each remote branch (limit 16). With two threads the pilot's sample depends on scheduling: 14.1 to 15.95 bytes and imbalances of 1.01 to 1.33 in other runs. It now also runs with one thread, which gave 15.01 and 1.182 in 14 of 14 runs, and applies these two limits to that run only | Weaker, so it was undone. The pilot now samples by the hash of the key, and the test is that of 0.3.0 again, with 14.15 to 14.16 bytes and an imbalance of 1.148 in six runs. `SamplesOfThePilotRunDependOnlyOnItsTerms` fails with the earlier sampler. The cost is a read of every key at up to 16 steps of each pilot level; it was not timed |
| `StreamedOrbitWidthTest.WideRegistersAndLongRoundsAgreeWithTheFullOperator` | It runs on 12 threads instead of one, since two of its jobs took over 30 minutes under TSan (the cost of bug 59) | Same jobs and limits, but the thread count determines the bucket count. The release build has one thread again, and only the sanitizer builds have 12 |
| `test_extension_keeps_a_priority_that_is_set_meanwhile` | It waits for the extension's connection to a paused worker, instead of sleeping between ten changes (bug 162) | Not read. It fails if the extension writes the record that it read first |

`half_step_run_misses_without_warning.py` had lost its trigger. It now tries six limits, three of which stop only the
half-step run, and fails if none does. It fails on 34befef.

`slow_uploads_block_other_users.py` gives its three uploads to three users, since one user can no longer fill the memory
(bug 263). A model that did not write the change read it, and found it as strict. It fails on 34befef.

`fallback_ignores_added_workers.py` changed after ca86890, with the fix of bug 276. A model that did not write the change
read it, and found it as strict for that bug, but weaker in its time limit and in CI:

- The job, the workers' sizes and the verdict are the same, and `paused` still fails at once. In one run each, it failed
  on ca86890, and both it and the earlier script passed with the fix.
- The first job has 400 s instead of 60 s to succeed, and the other timeouts grew from 30 s and 100 s to 400 s. That
  followed a failure, in which the job was still `running` on six workers of a loaded machine. The limit of 60 s was
  then restored, and the script passed with it. The timeouts of its preconditions stay longer.
- It is now `slow`, so `make test` omits it. Before, it was an expected failure there. The three cases of
  `MemoryFallbackTest` for this bug still run.
- Its trigger is a change from two workers to one in the leader's log, in up to 12 submissions instead of 4. Unlike the
  earlier status message, that does not prove that the cause was memory.

All other lines that were removed from tests between e17e51b and ef5d9ed were read too, and weaken nothing.
