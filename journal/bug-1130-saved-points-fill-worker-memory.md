# Bug 1130: workers kept a sweep's later results outside any budget while its first point ran

- **Found by:** Three model testers, in 0.6.0.
- **Symptom:** Jobs that fit were refused beside a sweep with a slow first point. At a change of leader, a worker of 128 MiB
  reached 900 to 1,350 MiB, and missed the adoption.
- **Cause:** A worker keeps each final report for the next leader until its outcome is durable. The leader acknowledged
  only the leading saved runs, and none while any write of the job was not durable. Nothing bounded the rest, and a
  registration built one JSON tree of all reports, at 20 times their size.
- **Fix:**
  - A heartbeat lists the kept runs, at most every 0.2 s, and the reply names those in a durable batch. Later writes of
    the job no longer delay that.
  - The reports' text is limited to 1/64 of the worker's memory, from 2 to 8 MiB. Above half of that, the worker
    requests a batch, which follows within 1 s. Above the limit, it drops the reports of the shortest runs. That also
    bounds a worker under a leader of 0.8.0, which ignores the new fields.
  - A registration encodes one report at a time.
- **Not chosen, and not measured:** Ranges of saved runs in every reply have as many gaps as there are concurrent runs.
  Dropping the oldest report could drop a long run that waits for a copy of its operator. A registration in several
  messages would keep every report, but would bound neither the worker nor the adoption's duration.
- **Tests:** `EndedAttemptsTest`, `ControlMessagesTest.DumpsARegistrationWithoutATreeOfAllEndedAttempts`, and the slow
  `slow_first_point_is_refused.py` and `saved_points_fill_worker_memory.py`. In the latter, the workers now peak at 54 MiB
  and the coordinators at 62 MiB.
- **Cost:** Three optional fields of the control protocol. Each final report is encoded once more, to measure it. A sweep
  with large results on small workers is saved more often. If a worker's results outpace the saves and the leader is
  lost, the dropped runs are computed again, and their kept operators stay as unknown files (bug 1623).
