# Bug 212: an untrusted value of an ansatz is 6 bars off

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** X0 X20 after ry and rzz on a regular graph of degree 12 gave 0.201 ± 0.031 for 0.006. The parity of a cat
state from controlled rotations was up to 47 bars off.

**Cause.** The unseen error lacked two kinds of order that rotations create. The correction evaluates a branch halfway through
its round, but the branches of a string that the round created all arise late. And a branch of value 0 counted as 0, although
later rotations give it a value that the reference lacks.

**Fix.** `PositionSampler` and `PathTracer` measure the two, and the unseen error includes both. Their constants bound the
sampling effort; no factor of the bar is new. Values and corrections of a given cutoff do not change.

| Ansatz families | Misses before | Worst error / bar | Misses with e910d37 | Worst error / bar |
|---|---|---|---|---|
| `calibrate`, seeds 300 to 319 | 8 of 429 | 2.97 | 0 of 425 | 0.69 |
| up to six lists of cutoffs each, seeds 1000 to 1029 | 36 of 2119 | 47 | 1 of 2119 | 1.73 |

The first version, e910d37, was reverted. It counted every path through a gate on over 3 qubits as unseen, also where the gate
lies within one block of the reference, which applies it exactly. `efficient_su2` on 6 qubits then had bars of up to 1.42 instead
of 0.13, and `test_stds_cover_the_truncation_error` failed. `is_exact_rotation` now exempts such gates. A cap could not help: the
bars were below `truncated_l1` and the observable's norm already. Exempting only paths whose gates are all exact gave the same
misses and slightly wider bars.

These figures are for lists whose finest cutoffs range from 1e-2 to 2e-5, with seeds 1000 to 1029. Each cell has the misses, the
worst error / bar, and the geometric mean of the bars. The last three rows are new families, against Qiskit's state vectors.

| Families | Values | Before | e910d37 | Now |
|---|---|---|---|---|
| ansatz families | 2453 | 37, 24.30, 0.043 | 3, 1.33, 0.046 | 3, 1.33, 0.046 |
| `efficient_su2`, `real_amplitudes`; 5 to 12 qubits | 330 | 0, 0.22, 0.011 | 0, 0.15, 0.040 | 0, 0.17, 0.034 |
| cat states from `cry`; 5 to 12 qubits | 167 | 3, 10.66, 0.056 | 0, 0.47, 0.076 | 0, 0.47, 0.071 |
| coupled cat states of 4 to 6 qubits each | 180 | 0, 0.25, 0.264 | 0, 0.25, 0.264 | 0, 0.25, 0.264 |

Paths end with their repetition, so correlations that build up over many repetitions remain outside the unseen error.

**Test.** `untrusted_ansatz_value_exceeds_bar.py`, and one test for each kind in `tests/local/test_unseen_errors.py`.

**Cost.** The tolerance jobs of the calibration with e910d37, from one run on a loaded machine. Single variational problems need up to 7
times the terms.

| Group | Trusted steps | Tolerances met | Geometric mean of the stored terms | Processor seconds |
|---|---|---|---|---|
| tuning problems | 428 → 426 | 10 → 10 of 39 | 271024 → 295614 | 142 → 163 |
| held-out problems | 301 → 296 | 10 → 8 of 33 | 249880 → 283422 | 478 → 506 |
| tuning families | 17229 → 17220 | 321 → 321 of 360 | 272 → 273 | 390 → 648 |
| held-out families | 5149 → 5146 | 189 → 189 of 220 | 337 → 337 | 276 → 384 |
| coherent families | 3071 → 3071 | 84 → 84 of 140 | 1145 → 1145 | 301 → 457 |
| ansatz families | 203 → 200 | 114 → 112 of 180 | 2662 → 2785 | 93 → 155 |
