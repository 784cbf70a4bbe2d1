# Bug 191: a job with idle spins stops with `max_terms` at 397 of 6,144 terms

**Found by.** A model tester, in the fix of bug 74.

**How it showed.** It trusted 3 of 30 steps, although no operator could exceed 4,095 terms.

**Cause.** Dropped steps returned only if an extrapolation of the growth fit the limit. The first steps grow fastest.

**Fix.** They return whenever all computed steps are trusted, up to the step in which a cutoff has exceeded the limit.

**Test.** `false_max_terms_with_idle_spins.py`.

**Cost.** A job that ends with `max_terms` may run further cutoffs, until one reaches the limit.
