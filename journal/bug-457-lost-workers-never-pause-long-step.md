# Bug 457: a run that kept losing its worker during a long step was not paused

- **Found by:** A model tester.
- **Symptom:** With its worker killed every 9 s, a job stayed `running` at one layer for over 30 s, without a cause.
- **Cause:** The rule of two interruptions without a step in 10 s excluded lost workers.
- **Fix:** It includes them.
- **Tests:** `StallTest.PausesWhenWorkersAreLostTwiceWithoutAStep`, and the slow
  `tests/faults/capacity/lost_workers_never_pause_long_step.py`.
- **Cost:** After two such losses, the job reads `paused` until it completes a step or has computed for 10 s.
