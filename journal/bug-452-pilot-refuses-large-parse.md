# Bug 452: another job's pilot got a job with a large parse refused

- **Found by:** A model tester.
- **Symptom:** Of 14 jobs whose parse takes 97% of a worker's memory, 3 to 5 were refused while other jobs were queued.
- **Cause:** The fix of bug 450 did not repeat a parse of over half of the memory, and a failure above 85% is final.
- **Fix:** Such a parse is repeated if a pilot or another parse overlapped it, unless the attempts leave it no room. No
  pilot starts until it has ended.
- **Tests:** `ParseShortageTest.ALargeParseIsRepeatedAfterAPilot`, and the slow
  `tests/faults/capacity/pilot_refuses_large_parse.py`.
- **Cost:** A job that is too large may be parsed twice before its refusal.
