# Bug 282 (fixed for tiny cutoffs): a gradient with a tiny cutoff keeps far more terms than an exact one

**Found by.** A model, as the cost of the fixes of bugs 59 and 230.

**How it showed.** These are the peak term counts of a gradient on an Ising ring of 12 qubits with three levels, for the
sum of all Z. Bug 230 has a second trigger, thousands of layers, which the script does not cover.

| Cutoff | 0 | 1e-12 | 1e-9 | 1e-6 |
|---|---|---|---|---|
| 34befef | 19,884 | 19,884 | 25,680 | 11,460 |
| With the fix of bug 59 | 19,884 | 2,186,418 | 231,456 | 15,768 |

**Cause.** The forward pass raises tangents that cancel, and the backward pass cannot undo that. The remainders exceed a
tiny cutoff, and spread over the observable's light cone.

**Fix.** Without symmetry orbits, and below a scaled cutoff of 2^-24, the raise is an injective map that the backward pass
inverts. A sum of under twice its minimum m goes to m plus its half, and m follows from values that the raise leaves
unchanged. Other jobs keep their bits.

| Cutoff | 1e-12 | 1e-9 |
|---|---|---|
| The ring with `"symmetry": false`, before | 2,664,583 | 275,253 |
| After | 19,884 | 25,681 |
| A chain of 24 qubits, 10 repetitions, one Z, before | 58,639 | 6,657 |
| After | 41,449 | 6,654 |

A gradient with a cutoff below 2^-32 of the largest coefficient uses no orbits, and so has that map. The ring stores 9,812 terms
with orbits and 25,681 without at 1e-9, 22,930 and 19,884 at 1e-10, and 44,990 and 19,884 at 1e-11. The trigger of thousands of layers remains.

**Tried for the rest, and not kept.**

- The same map with orbits gave 1,986,984 terms. The likely reason is that a raise depends on the order of a round's
  gates, so an orbit's members differ, and their mean cannot be inverted.
- No raise, and probes large enough to put the tangents' cutoff at 2^-46, gave 19,884 terms. But bug 59 returned: at
  cutoff 1e-12, 4 of 4,000 points lost a derivative of 1e-9, and none does with the raise.
- For deep circuits, taking the squared norm of each raise from the partner's tangent. A disordered kicked Ising chain
  with 1,000 repetitions at cutoff 1e-7 then peaked at 5,240 terms instead of 6,406; 34befef has 1,711.
- A cap on the raise that follows the cutoff loses derivatives, as bug 59 records.

**Test.** In `GradientSweepTest`, `SmallCutoffKeepsAboutTheTermsOfAnExactGradient` and
`TangentsThatCancelLoseNoDerivativeAtASmallCutoff`. In 48,000 points of the circuit of bug 59, at cutoffs from 1e-8 to
1e-13, no error exceeded 0.1 cutoffs. `tests/faults/physics/gradient_keeps_110_times_the_terms.py` covers a job with a symmetry.

**Cost.** Such a job does more arithmetic for each pair. A saturated operator on 7 qubits, with 150 repetitions at
cutoff 1e-9, took 0.67 s instead of 0.52 s (single runs).
