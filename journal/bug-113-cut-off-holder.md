# Bug 113: a final operator on a cut-off worker stalled its job

Found by a model tester. The job stayed `running` with "copying is in progress".

**Cause.** A new order always followed a failed one, and failed copies isolated nobody.

**Fix.** A file remembers its failed targets until one receives bytes, and the job is paused with them. After three
(two, if there are only two) its only holder is isolated, and a final operator is recomputed elsewhere, once for each
run.

**Test.** `tests/faults/history/final_operator_on_cut_off_worker_stalls.py`,
`ReplicationTest.AFinalOperatorOnACutOffWorkerIsRecomputed`.
