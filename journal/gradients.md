# Gradients

## Problem

Reverse mode with memory independent of depth. Two traps were known: dividing by a small cosine, and angles at zero,
whose derivative sits on strings that the value does not need. A third is a mirrored circuit, where those strings have
coefficients that cancel exactly.

## Options

- **Checkpoint and recompute** needs memory or time that grows with depth. Not built.
- **Rewinding** with inverse rotations is stable, since a truncated pair is multiplied by its cosine again and never
  divided. It needs the adjoint on every string that some derivative passes through.

A tangent column selects those strings: it is the derivative along one pseudorandom direction, and the truncation rule
tests the larger of coefficient and tangent. It covers zero angles and cancellation in one mechanism, at 16 more bytes
per term together with the adjoint.

## The size of the probe

1. 2^-8 for all gates. Exact at cutoff 0, but the error was 300-9,000 times the cutoff near Clifford angles: with all
   angles 0, a derivative of 0.7 was off by 0.5 at cutoff 1e-4.
2. 2^-3 for angles below 2^-7, otherwise a quarter of the angle up to 2^-5, each times a factor in [0.5, 1.5). `ansatz`
   then peaks at 2.67e7 terms in place of 2.49e7.

## Noise

Rewinding a channel divides by its damping factors and amplifies the truncation error, so `gradient` with noise is
refused as invalid input.

## Probes that repeat

A probe depended on a gate's position in its step, so each repetition used the same one. With Clifford gates in the step,
two applications of a gate can put opposite tangents on one string although their derivatives add, because the compiler's
frame flips the sign of the derivative and not that of the probe. The string was then removed at any cutoff above 0, and a
gradient of 0.389 came out as 0. Since arithmetic version 2 the step's index enters the hash. Of the five tests in
`gradient_differential_test.cc`, three fail under version 1.

## Cancelled terms in the backward pass

The backward pass of `ansatz` took about two thirds of the term-rounds: inverting a round cancels the terms that it created,
but they stayed until the step's sweep, up to seven rounds later. Since arithmetic version 2, each scaling pass of a backward
pass removes small terms. I first removed all below a fraction of the cutoff. At cutoff 1e-4, against a run at 2e-6:

| Fraction | Terms swept | RMS error of the gradient | Convergence tests |
|---|---|---|---|
| none | 5.74e6 | 3.82e-3 | pass |
| 1/8 | 5.14e6 | 3.81e-3 | pass |
| 1/4 | 4.78e6 | 3.81e-3 | pass |
| 1/2 | 4.25e6 | 3.90e-3 | fail |
| 1 | 3.76e6 | 4.22e-3 | fail on mirrored circuits, by 1.6x |
| **1, but terms with an adjoint stay** | 4.11e6 | 3.81e-3 | pass |

A quarter seemed safe, until a change in the compiler gave the mirrored circuit other probes: then 1/4 and 1/8 both failed.
The loss comes from a term whose tangent cancels by chance while it carries an adjoint, so such terms now stay until the
sweep. That is both more accurate and faster than a fraction.

## Tangents that cancel by chance

Removing the parameter's index from the hash of the probes made two convergence tests fail: a derivative of -0.5 came out
as 0. The tests had passed by a favorable draw. Two contributions to a string's tangent can cancel to below the cutoff,
and at Clifford angles nothing else keeps that string. The hash now has the parameter's rank of first use, and the cause
is fixed as follows.

The table counts the failures of the convergence tests over 40 seeds of the hash. The error is the worst one over the
tests' tolerance, and the work is the branch count of `ansatz` at cutoff 3e-6.

| Rule | Failures at Clifford angles | Others | Error | Work |
|---|---|---|---|---|
| None | 24 | 31 | 10.6 | 1 |
| Evenly spaced probes (24 seeds) | 4 | 15 | | |
| The tangent keeps 1/4 of its partial sums | 0 | 5 | 1.5 | 1.37 |
| 1/2, in the forward pass only | 15 | 1 | 21.8 | 1.53 |
| 1/4, backward only for terms with an adjoint | 0 | 5 | 1.3 | 1.20 |
| Also only if the coefficient is smaller | 0 | 7 | 1.3 | 1.07 |
| **Also at most 64 times the cutoff** | 0 | 8 | 1.3 | 1.04 |

The backward pass cannot undo a raised tangent. Without the last limit, that made a test at cutoff 1e-12 about ten times
slower. With the chosen rule, none of 12,000 draws at Clifford angles lost a derivative; without it, each series of 300
did. The remaining failures are at generic angles, where the error reaches 134 times the cutoff.
