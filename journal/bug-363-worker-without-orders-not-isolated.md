# Bug 363: a worker that the leader's messages did not reach was never isolated

- **Found by:** A model tester, as a part of bug 289.
- **Symptom:** One of five workers dropped incoming packets above 1,400 bytes. A spread job was still paused after 240 s,
  since all seven retries used that worker. A job that was running there saved no layer for 65 s, and had no message.
  With outgoing packets dropped, the worker was already evicted after 3 s, or isolated about 20 s after its first copy.
- **Cause:** Only failures between workers led to an isolation. A worker starts no save until it learns that the last one
  is closed.
- **Fix:** A poll acknowledges the previous desired state. A worker is isolated if that takes over 20 s, and its jobs'
  messages name it. So is a member that has lacked its order or job file for 20 s when its attempt is interrupted. A slow
  transfer alone interrupts nothing, and two machines always stay usable.
- **Tests:** `tests/faults/capacity/large_packet_loss_isolates_no_worker.py`, and in `StallTest`
  `RetriesWithoutAMemberThatReceivesNoOrder` and `IsolatesAWorkerThatDoesNotAcknowledgeItsDesiredState`.
- **Cost:** A very slow link can be isolated for 10 to 160 s. As after other link failures, a run that advances stays on
  the worker without saving, and the worker is tried again when its isolation ends.
