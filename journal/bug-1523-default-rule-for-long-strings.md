# Bug 1523: the default layer rule had larger errors for long strings

- **Found by:** A model tester, in 0.8.0.
- **Symptom:** For the parity of 10 sites of a free chain, the RMS error over 12 states was 1.17 and 1.25 times that of single gates at two
  cutoffs, and 6.5 times in one state. With five Z it was 1.06, and 2.8 in one state.
- **Cause (inferred):** A long string anticommutes with many gates of a layer, so the omitted paths of several gates weigh more. The
  [default](default-rule.md) was measured only on quadratic and quartic observables, but was not limited to them.
- **Fix:** It now is.
- **Cost:** Longer observables have the speed of single gates, unless the job sets `"rule": "layers"`.
- **Test:** `AutomaticRuleRequiresShortTerms`.
