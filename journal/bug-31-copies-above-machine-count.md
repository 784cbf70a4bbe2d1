# Bug 31: `copies` above the machine count hid the all-clear

Found by a model tester. One such job kept the count above 0 for as long as it existed. Saves in progress did so on a
busy cluster.

**Cause.** The count was that of the jobs for which copies could be ordered.

**Fix.** It now covers files that a record names and that have fewer copies than min(`copies`, machines that are not
draining), or fewer than 2. A machine that is down counts until it is forgotten.

**Test.** `tests/faults/recovery/copies_above_machine_count_hide_repair_signal.py`,
`ReplicationTest.CopiesAboveTheMachineCountAreNotMissing`.
