# Bug 212: an untrusted value of an ansatz is 6 bars off

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** X0 X20 after ry and rzz on a regular graph of degree 12 gave 0.201 ± 0.031 for 0.006. The parity of a cat
state from controlled rotations was up to 47 bars off.

**Cause.** The unseen error lacked two kinds of order that rotations create. The correction evaluates a branch halfway through
its round, but the branches of a string that the round created all arise late. And a branch of value 0 counted as 0, although
later rotations give it a value that the reference lacks.

**Fix.** `PositionSampler` and `PathTracer` measure the two, and the unseen error includes both. Their constants bound the
sampling effort; no factor of the bar is new. Values and corrections of a given cutoff do not change.

| Ansatz families | Misses before | Worst error / bar | Misses after | Worst error / bar |
|---|---|---|---|---|
| `calibrate`, seeds 300 to 319 | 8 of 429 | 2.97 | 0 of 425 | 0.69 |
| up to six lists of cutoffs each, seeds 1000 to 1029 | 36 of 2119 | 47 | 1 of 2119 | 1.73 |

Paths end with their repetition, so correlations that build up over many repetitions remain outside the unseen error.

**Test.** `untrusted_ansatz_value_exceeds_bar.py`, and one test for each kind in `tests/local/test_unseen_errors.py`.

**Cost.** The tolerance jobs of the calibration, from one run on a loaded machine. Single variational problems need up to 7
times the terms.

| Group | Trusted steps | Tolerances met | Geometric mean of the stored terms | Processor seconds |
|---|---|---|---|---|
| tuning problems | 428 → 426 | 10 → 10 of 39 | 271024 → 295614 | 142 → 163 |
| held-out problems | 301 → 296 | 10 → 8 of 33 | 249880 → 283422 | 478 → 506 |
| tuning families | 17229 → 17220 | 321 → 321 of 360 | 272 → 273 | 390 → 648 |
| held-out families | 5149 → 5146 | 189 → 189 of 220 | 337 → 337 | 276 → 384 |
| coherent families | 3071 → 3071 | 84 → 84 of 140 | 1145 → 1145 | 301 → 457 |
| ansatz families | 203 → 200 | 114 → 112 of 180 | 2662 → 2785 | 93 → 155 |
