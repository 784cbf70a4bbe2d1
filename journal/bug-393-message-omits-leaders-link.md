# Bug 393: a fault of the leader's link was reported as a worker's

- **Found by:** A model, from the code of the fix of bug 363.
- **Symptom:** The leader's machine dropped outgoing packets above 4,000 bytes. During a sweep, three of the four other
  workers were isolated. The messages for an undelivered order advised checking only the worker's link.
- **Cause:** The leader cannot tell at which end a link loses packets.
- **Fix:** Those messages name both ends. The isolation stays: these workers do get no orders, the sweep continued on the
  leader's own machine, and all workers were up within 14 s of the repair.
- **Rejected:** Isolating none if most workers are affected, since every retry would then use them again.
- **Limit:** Such a leader does not resign. Its jobs can stay paused until the link is repaired. Since the fix of
  bug 398, its supervisor stops it if full segments are lost: `leader_without_large_packets_keeps_leading.py --jumbo-frames`
  drops packets above 4,000 bytes at an MTU of 9,000, and the job goes on without the machine.
- **Tests:** `StallTest.PausesWhileAMemberReceivesNoOrder` and `StallTest.IsolatesAWorkerThatDoesNotAcknowledgeItsDesiredState`
  check both messages, and fail if those name only one link.
- **Cost:** None.
