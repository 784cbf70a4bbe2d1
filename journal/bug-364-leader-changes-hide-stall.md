# Bug 364: each new leader restarted the timeouts of a stall

- **Found by:** A model, from the code.
- **Symptom:** A job whose file could not reach its worker stayed `running` under eight leaders of 12 s each.
- **Cause:** The start of a stall was only in the leader's memory.
- **Fix:** A job's record has `stall_seconds`, and a new leader shortens its timeouts by that: those for an order or job
  file, for a rejected final write, and for interruptions. The job is now paused under the second leader.
- **Limit:** Each leader has to see the fault itself before it names it, and adds to the duration only after 5 s.
- **Tests:** `tests/faults/capacity/leader_changes_hide_stall.py`, `StallTest.StoresTheDurationOfAStallUntilTheRunAdvances`.
- **Cost:** One field in the record, and at most five writes for each stall.
