# Bug 1126: a correlation whose signal is below all cutoffs is 0, with the tolerance met

- **Found by:** A model tester, together with [bug 1062](bug-1062-quartic-observable-in-prepared-state.md).
- **Symptom:** On 2x4 sites from triplets at U = 8, the spin correlation of opposite corners is 0 ± 0.0029 for 0.0051, and the
  tolerance of 0.005 is reported as met. From singlets at U = 4, sites 3 and 4 give 0 ± 0.0033 for -0.0043.
- **Cause:** The bar takes equal values and a correction of 0 as evidence that the truncated strings have no value. A
  Gaussian reference lacks the correlations of a pair, so its correction is no such evidence. What remained was the standard error
  of K added terms, which assumes values of random signs.
- **Fix:** A run measures the largest correlation of two qubits that its reference lacks, on the pairs whose parities cancel. If none of K
  strings has a value, up to 3/K of all strings may have one. So the bar gains that correlation times 3 `truncated_l1`/K, at most
  what an unexplained correction would add. The term fades out where a difference, a correction or the unseen error shows a value.
  The 3 is the 95% limit for no event in K trials, and was not fitted. Product states and Fermi seas lack no correlation.
- **Test:** `tests/local/test_unobserved_values.py`.

## Options

| Option | Result |
|---|---|
| Size the [sampled check](sampled-check.md) by the tolerance | Failed. With 2^19 terms the sample ends after 6 of the 16 repetitions, and its margin there is 0.0056 |
| Never take equal values as evidence | Not built. The bar would be 0.17 instead of 0.0029, also for every value that a symmetry keeps constant |
| The rule of three for all states | Not built. Of 50 random distant correlations and defects on 12 to 16 qubits, in product states and spin dimers, none exceeded 0.72 bars without it |
| The rule of three where the reference lacks a correlation (chosen) | See below |

## Result and cost

70 random spin and charge correlations on 8 sites from singlets or triplets, with tolerances from 0.002 to 0.02 and 1e4 terms, were compared
with state vectors. Ten of them had been seen before the fix. Times are processor seconds of one run on a loaded machine.

| | Before | After |
|---|---|---|
| Jobs with a miss; the worst error / bar | 2; 1.44 | 0; 0.35 |
| Trusted steps | 508 | 452 |
| Time in all; median | 56; 0.55 | 70; 0.75 |

The whole cost falls on values whose signal is invisible. Those took about 0.1 s, and now take 0.05 to 2.3 s, or run to `max_terms`.
The job of the symptom, with 3e5 terms, takes 10 s instead of 0.1, and trusts 8 of its 16 steps. A correlation that is truly 0 pays too, since
no run can tell it from these, and so does a value that a symmetry keeps constant. These are 16 steps on 8x8 sites from columnar singlets, before and after:

| Observable | Tolerance 0.01, 1e5 terms: seconds, with all steps trusted | Three cutoffs from 1e-4: steps within 0.01 |
|---|---|---|
| Spin, which is 0 | 0.15; 1.25 | 16; 6 |
| Density, which is 1 | 0.21; 1.69 | 16; 3 |
| Spin correlation of opposite corners | 0.20; 0.94 | 16; 2 |

The double occupancy, a correlation of neighbors, two observables in a Fermi sea and 40 jobs of four calibration families with prepared states kept their trusted steps.

**Open shells.** A degenerate Fermi sea is a mixture with fixed particle numbers, so it does lack a correlation: 0.04 to 0.06 on 3x3. The bars of 45 random lists of
cutoffs in such states were computed with and without the term. It widened three last bars 1.6 to 1.8 times, all of values that a symmetry keeps constant, and the others by
at most 1.14 times, or 1.00 in the median. No job needed it: the worst error was 0.57 bars either way. It stays, since no run can tell a constant value from a hidden signal, and an exception would be a rule for one family.

**Not covered.** Missing correlations of three or more qubits were not detected until the fix of [bug 1522](bug-1522-cutoff-bar-in-graph-state.md). That fix also ended the fading. Term budgets have other bars.
