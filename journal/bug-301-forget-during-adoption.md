# Bug 301: `forget` called a worker up that `workers` listed as down

- **Found by:** A model tester.
- **Symptom:** For 4.5 s after a change of leader, `forget` failed with "is up; drain and stop it first".
- **Cause:** A worker that the new leader still awaited gave status 409, which clients do not retry.
- **Fix:** It gives status 503.
- **Tests:** `ReplicationTest.ForgettingAWorkerThatANewLeaderAwaitsCanBeRetried`.
- **Cost:** None.
