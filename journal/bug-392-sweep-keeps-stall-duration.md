# Bug 392: a sweep of short points kept `stall_seconds` after its stall

- **Found by:** A model, from the code of the fix of bug 364.
- **Symptom:** The record still had `stall_seconds` 60 s after a stopped worker had continued. From the code, each later
  leader then shortens the job's timeouts.
- **Cause:** An attempt that had only just been ordered extended the stall, and such a sweep nearly always has one.
- **Fix:** Only a wait of over 2 s extends a stall, so the field is reset 20 s after the last one.
- **Tests:** `StallTest.NewOrdersDoNotExtendAStall`, and the slow `tests/faults/capacity/sweep_keeps_stall_duration.py`.
- **Cost:** None.
