# Bug 33: A follower applied abandoned requests

**Symptom.** A model tester found it. `delete` and `cancel` timed out on a paused or cut-off follower and were retried
elsewhere. When it returned, it deleted a newer job with that id, or undid a `resume`.

**Cause.** Nothing tied a request to a waiting client: the follower forwarded whatever it had read, and its bytes
outlived a partition in the send queue.

**Fix.** Every command (all non-GET routes of users and the administrator) is confirmed on each hop, and again after a
parse. A closed connection rejects it. If the request may be over 1 s old, the coordinator sends the first byte of the
status line and waits for its TCP acknowledgment, which detects a closing that was lost or is still in transit. A
follower reads the leader's clock before it confirms, and the leader rejects a forward whose reading is over 3 s old.
The follower closes its request when its client goes. Submissions of one id take turns.

Rejected: an expected revision or operation id in the request, which plain HTTP clients do not send; an interim 100
response, which the clients of 0.2.0 take for the final one; status 503 whenever the job changed since the connection's
last response, which breaks clients that keep a connection.

**Tests.** The four scripts; tests/cluster/test_abandoned_requests.py;
`HttpServerTest.DetectsAClientWhoseClosingWasLost`.

**Cost.** One more round trip for a command through a follower, and one acknowledgment on a connection that was idle for
1 s. Half-closed connections count as abandoned. A proxy must pass a closing on. A leader before 0.4.0 checks nothing.
