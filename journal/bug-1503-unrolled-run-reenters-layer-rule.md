# Bug 1503: an unrolled run entered the layer rule again after its return, and hid the switch

- **Found by:** A model tester, in 0.8.0.
- **Symptom:** With `output_steps`, a quench that returns to single gates after 445 steps took the layer rule again. Its value differed by 7e-6
  from that of the repeated circuit, and its result lacked `rule_norm_change`.
- **Cause:** The list of those changes also marks a run that has switched, but got an element only at the end of a repetition.
- **Fix:** A return within a repetition records the change for that repetition.
- **Test:** `ReturnWithinARepetitionIsFinalAndReported`.
