# Bug 311 (open): near the memory limit, the refusal of a spread run varies

- **Found by:** A model, in a bisection of the cutoff.
- **Symptom:** On three workers of 150 MiB, a Floquet job with the cutoff 9.33e-5 was refused by default and succeeded
  with `resources.workers` 3. Both succeeded with cutoffs that were 3%, 10% and 25% larger.
- **Repetition:** Three runs of 13 cutoffs from 1.03e-4 to 9.13e-5 gave 39 pairs. Both jobs succeeded in 23 and both were
  refused in 10. Only the default was refused in 1, and only the job with `resources.workers` in 5. So the first guess,
  that the default needs more memory, is not supported. The largest refused cutoff was 9.80e-5, and the smallest
  successful one 9.13e-5.
- **Cause:** Not established. Identical submissions differ too, in their outcome and in the workers' term counts at the
  refusal, which suggests the distribution of the terms. Bug 312 may contribute. No fix was tried.
- **Test:** `tests/faults/capacity/refusal_of_spread_run_varies.py`, an expected failure. It can pass: one of the three
  runs had no pair that differed, and so had one of two further runs. The other had a refusal at 9.99e-5.
