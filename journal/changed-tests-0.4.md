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
| `GradientTest.TermsKeptForTheGradientChangeTheValueByAboutTheCutoff` | Its one point changes by 1.12 cutoffs, and the earlier arithmetic fails that bound at 46.5% of nearby points. It now has 100 points | Looser. It has since been given the earlier bound again, for 54 of the points; 56 meet it. That was not read again |
| `RefusalTest.Memory` | It no longer asserts `required_count > capacity`, which held because the count was invented (bug 131), and bounds both by the real peaks | Weaker in that respect, which is the symptom of the open bug 223, and otherwise stricter |
| `SavedOperatorTest.NoSweepSeparatesRotationsThatCancel` | New in 0.4.0, and replaced by two tests with bug 186 | Not read |
| `StreamedRoundTest.MapFromThePilotRunLastsForTheWholeJob` | It failed once under ASan with 16.07 bytes for each remote branch (limit 16). With two threads the pilot's sample depends on scheduling: 14.1 to 15.95 bytes and imbalances of 1.01 to 1.33 in other runs. It now also runs with one thread, which gave 15.01 and 1.182 in 14 of 14 runs, and applies these two limits to that run only | Not read. Same limits, but two threads no longer have them |
| `StreamedOrbitWidthTest.WideRegistersAndLongRoundsAgreeWithTheFullOperator` | It runs on 12 threads instead of one, since two of its jobs took over 30 minutes under TSan (the cost of bug 59) | Not read. Same jobs and limits |

`half_step_run_misses_without_warning.py` passes because its main run now warns too, so only `job_result_test.cc` covers
bug 75.
