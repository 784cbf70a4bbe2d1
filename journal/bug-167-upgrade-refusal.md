# Bug 167: a rolling upgrade refused a job that fits

Found by a model tester. A job that needed a worker which was not upgraded yet was refused for memory, and stayed so.

**Cause.** Only the workers of the leader's arithmetic counted as the cluster's memory.

**Fix.** Those of another release count as draining ones do, also for a circuit that compiles only there. The job
pauses, and its message names them.

**Test.** `tests/faults/operations/rolling_upgrade_causes_refusal.py`,
`StallTest.AJobThatFitsOnlyOnAWorkerOfAnotherReleasePauses`.
