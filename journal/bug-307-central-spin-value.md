# Bug 307 (partly open): a central spin's value meets its tolerance and is 5 bars off

- **Found by:** A model tester.
- **Symptom:** With 60 bonds and a last layer that commutes with the observable, the tolerance 0.01 gave -0.6721 ±
  0.0098 for -0.6212. Ten of about 1,700 similar circuits missed their bars, by up to 5.3 times.
- **Cause:** These circuits get the Majorana basis. Only quadratic gates and initial states joined modes into the groups
  of the Gaussian reference, and a mean field on a pair in two groups was omitted. So the reference spin did not
  precess. Bonds of over four modes have no mean field at all, and the hub's bound assumed that they had one.
- **Fix:** `connect_mean_field_pairs` merges groups until they hold every pair that a mean field rotates. That covers
  seven of the ten misses. `analyze_hubs` counts the whole angle of a gate of over four modes, which covers an eighth.
  The job above gives -0.6215 ± 0.023.
- **Still open:** Two circuits miss by 1.75 bars (1.38 before) and 1.02 bars, since the position error is
  underestimated. In the first, `TermExpander` samples no branch of a string that enters the round. In the second,
  `PositionSampler` samples too few. Sampling every branch covers both, but takes time quadratic in a string's gates and
  has not been calibrated.
- **Tests:** In `tests/faults/physics`, `central_spin_value_meets_tolerance_falsely.py` and
  `long_majorana_bonds_exceed_bar.py`. `central_spin_value_exceeds_bar_at_large_angles.py` is an expected failure.
- **Cost:** The job above now stops at `max_terms`. Of 508 other such circuits, 231 instead of 232 meet their tolerance,
  and none instead of two misses its bar.
