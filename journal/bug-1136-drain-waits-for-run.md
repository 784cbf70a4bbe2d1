# Bug 1136: a drain could wait until a run that had left the worker ended

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A worker stayed `draining`, without a message, for as long as the run lasted. It had a file of the run's attempt
  that the leader had not been told of: one of two partial results between two heartbeats, or a file that was superseded
  during an election or while its holder was down.
- **Cause:** Any unreported file with a live attempt's prefix might belong to a save in progress, so it was neither copied nor
  deleted. A drain moves a run by a resize, which keeps the attempt.
- **Fix:** A member writes only to its own disk, and reports nothing after it has left. So such a file is kept only on present
  members. There, a result is deleted once the same worker has reported one that entered its inventory later.
- **Also:** The `message` of a draining worker names what it waits for (`drain_messages.cc`), and `drain --wait` prints it
  after 10 s. A file whose deletion is ordered delays no drain.
- **Rejected, without an implementation:** Listing all of an attempt's files in its report. A new leader would still not know
  those of a member that has left.
- **Cost:** A job with an unreported file is reconciled twice a second.
- **Tests:** `UnreportedFileTest`, `ReplicationTest.ADrainSaysThatNoDiskHasSpace`, and the three slow
  `capacity/drain_never_ends_*.py`.
