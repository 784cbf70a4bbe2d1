# Bug 238: with small time steps, the three squared norms exceeded the initial one

- **Found by:** A model tester, who tested the fix of bug 184.
- **Symptom:** For the mean double occupancy of a 12x12 torus with `time_step` 0.001, the sum exceeded the initial squared
  norm by 9e-5, five times the truncated weight. The operator's norm had grown.
- **Cause:** With a small sine, the addend from a small term back to its source rounds to 0, which always gains norm.
  Rounding was allowed by the skipped norm of the whole run, so it stayed on while each scaling span gained more than it
  skipped. Since bug 184 that gain is in no reported figure.
- **Fix:** A scaling span rounds only if the previous one alone has skipped 16 times the first-order effect. The ledger
  stores that figure as `span_skipped_norm`. On ten Hubbard jobs the sum is now constant to 2e-15. The job above reports
  twice the truncated weight, which the gains had hidden.
- **Tests:** `tests/faults/engine/ignored_rounding_gain_breaks_norm_balance.py`, `NormBalanceTest`.
- **Cost:** Jobs with small steps round less often, and a crossing pair then takes twenty bytes instead of four.
