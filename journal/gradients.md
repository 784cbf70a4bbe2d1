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

Rewinding a channel divides by its damping factors and amplifies the truncation error, and a reset has no inverse. So
`gradient` with noise was refused until 0.7.0.

| Option | Outcome |
|---|---|
| Rewinding with inverse channels | Not built. Ten dampings with gamma 0.9 multiply an error by up to 1e10 for each qubit |
| A backward pass over saved layers | Not built. Memory or time grows with depth, and checkpoints and resizes would have to hold every saved layer |
| **The forward mode of weight limits** | One pass for the values and one for each parameter, shared by all states. No channel is inverted |

The noise pass now scales the tangent with the coefficient, tests a damping branch by the larger of the two, and sends
both. Amplitude damping also gives the identity a tangent, which a checkpoint holds as `identity_tangent`. Streamed rounds
are off for these jobs, since their scaling pass evaluates only coefficients.

At cutoff 0, a 4-qubit job agrees with the parameter shifts of a density matrix to 3e-16, and 15 random jobs with its
finite differences to 2e-9.

The error bars are those of the forward mode. The unseen error of the tangents also has the damping bound of the values;
I did not measure that part by itself. The check had 440 random jobs on rings, stars and random graphs of 5 to 9 qubits,
with noise rates from 0.002 to 0.9 and angles that include 0 and pi/2. The reference was cutoff 0, and no constant was fitted.

| Results | Count | Derivative outside its bar | Largest error / bar |
|---|---|---|---|
| Tolerances of 0.3, 0.03 and 0.003, all met | 1,320 | 0 | 0.19 |
| Lists of cutoffs from 1e-2 to 1e-4 | 2,200 | 0 | 0.57 |

CPU seconds of three alternating runs on one thread of a loaded machine. The job is a 12x12 kicked Ising circuit with 8
repetitions, 2 parameters and cutoff 4e-5, and damping and depolarizing noise on each qubit:

| Job | Seconds | Peak terms |
|---|---|---|
| Value, before this change | 5.14, 4.22, 5.24 | 1.3e7 |
| Value, after it, with an equal digest | 5.22, 4.55, 5.02 | 1.3e7 |
| Gradient | 24.5, 22.1, 23.2 | 2.2e7 |
| Gradient without the noise, in reverse mode | 6.2, 6.5, 6.7 | 2.6e7 |

The time grows with the number of parameters, so an ansatz with an angle for each gate gains little over parameter shifts.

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
