# Bug 1126: a correlation whose signal is below all cutoffs is 0, with the tolerance met

**Open.**

- **Found by:** A model tester, together with [bug 1062](bug-1062-quartic-observable-in-prepared-state.md).
- **Symptom:** On 2x4 sites from triplets at U = 8, the spin correlation of opposite corners is 0 ± 0.0029 for 0.0051, and the
  tolerance of 0.005 is reported as met. From singlets at U = 4, sites 3 and 4 give 0 ± 0.0033 for -0.0043.
- **Cause (inferred):** The value is exactly 0 at every cutoff down to 2^-13, so the levels agree, and the correction has none of it.
- **Tried:** The [sampled check](sampled-check.md) leaves both bars as they were.
- **Left to try:** Size the sample by the tolerance, so that its margin can confirm the bar, or else do not stop.
- **Test:** `test_bar_covers_a_correlation_whose_signal_is_below_all_cutoffs`, an expected failure.
