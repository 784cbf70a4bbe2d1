# Bug 26: results were archived on drained workers

Found by a model tester. While the other workers were down, results moved from etcd to two `drained` workers, and were
lost with them.

**Cause.** Uploads and copies fell back to any draining worker.

**Fix.** The archive never uses a draining worker, and an upload does not count a target that began to drain meanwhile.
Removing the fallback altogether paused every kept operator of a cluster whose other machines all drain. So a save or
result may still use a draining worker, but only one that is not `drained` and cannot become so, since fewer than two
other machines are known.

**Test.** `tests/faults/storage/archive_moves_results_to_drained_workers.py`,
`ReplicationTest.ADrainedWorkerGetsNoFile`, `ReplicationTest.ADrainingWorkerGetsFilesOnlyIfItCannotBeRemoved`.

**Cost.** While only one machine is up beside drained ones, saves, kept operators and long results wait for a second,
with that message.
