# Bug 26: results were archived on drained workers

Found by a model tester. While the other workers were down, results moved from etcd to two `drained` workers, and were
lost with them.

**Cause.** Uploads and copies fell back to draining workers.

**Fix.** A draining worker gets no upload or copy, and an upload does not count a target that began to drain meanwhile.

**Test.** `tests/faults/storage/archive_moves_results_to_drained_workers.py`,
`ReplicationTest.ADrainingWorkerGetsNoFile`.

**Cost.** With only one machine that is up and not draining, saves, kept operators and long results wait for a second,
with that message.
