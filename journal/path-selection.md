# Which path a job takes

## Problem

313fcf2 chose round groups from a guessed relative time of 0.7. Spin chains without a symmetry were then 2-4x slower than
in 0.2.0, and one large angle, a long step or an `x` gate turned orbits off.

## Measurement

Each path was forced on jobs that no benchmark has. Processor seconds of single runs on two threads, four runs at a time on
one 8-core Zen 5 machine, at 1e6 to 8e6 terms, commit c4d7535. Equal runs differ by up to 25%.

| Job, angle or time step | Single rounds | Orbit rounds, order 1 | Orbit rounds (order) | Streamed orbits (order) |
|---|---|---|---|---|
| Hubbard 10x10, 0.025 | 13.1 | 8.9 | 1.7 (8) | 40.9 (4) |
| 0.06 | 8.1 | 8.0 | 1.5 (8) | 16.2 (4) |
| 0.12 | 9.6 | 9.4 | 1.6 (8) | 9.0 (4) |
| 0.25 | 5.1 | 7.1 | 1.1 (8) | 3.6 (4) |
| 0.05, five steps | 0.7 | 1.3 | 0.2 (8) | 0.6 (4) |
| its energy, 0.1 | 5.1 | 8.5 | 0.5 (192) | 0.9 (96) |
| periodic family | 14.8 | 10.8 | 3.7 (4) | 54.2 (4) |
| disordered family | 21.3 | 14.0 | 4.6 (4) | 55.9 (4) |
| Ising chain, 0.05 / 0.2 / 0.6 | 2.4 / 0.5 / 0.4 | 4.7 / 2.4 / 3.5 | 2.3 / 1.3 / 1.8 (2) | 2.1 / 0.6 / 0.4 (2) |
| disordered Heisenberg chain | 3.3 / 0.6 / 0.7 | 6.5 / 3.0 / 11.5 | 3.5 / 1.6 / 5.9 (2) | 4.0 / 0.8 / 1.0 (2) |
| kicked Ising 9x9 | 8.5 / 2.3 / 1.3 | 11.3 / 7.0 / 13.7 | 2.1 / 1.3 / 1.9 (8) | 1.8 / 0.6 / 0.5 (8) |
| kicked Ising 10x10 | 9.0 / 1.9 / 1.7 | 10.2 / 7.0 / 15.2 | 6.5 / 4.4 / 6.0 (2) | 7.2 / 2.3 / 1.4 (2) |
| Ising ring, sum of Z | 3.5 / 0.6 / 1.1 | 6.2 / 2.5 / 6.7 | 0.3 / 0.1 / 0.4 (48) | 0.3 / 0.1 / 0.1 (48) |

## Decision

Orbit rounds gain nearly the full group order. Their cost without a symmetry is linear in the mean angle: 0.55 + 3.3 x for
fermions on many modes, 1 + 11 x for spins on many modes, and 1.2 + 14 x on at most 128 modes. (One line for all spin
models sent `ising`, of order 2, to single rounds, at 0.57-0.8x the speed of 313fcf2.) The compiler takes the least of the three estimates.
The prototype's rule, orbit rounds for every group of order 4 or more, would have made kicked Ising at 0.6 slower than
with no symmetry at all, and 3.8x slower than streamed orbits.

The choice cannot see `repeat`, because a job must equal its own extension. Five small steps without a symmetry therefore
take the cached path, at 1.6-1.9x the time.

## Symmetries behind a preparation

The group had to hold for all later repetitions, so a net Clifford gate removed it: the swap network had order 8, and
order 1 after `x` gates. Options:

- Fold the gates into the initial states, as the Estimator did. That changes the exported operator, and misses entangling
  Clifford gates.
- Ignore later repetitions unless the job keeps its operator. `points` would then depend on a checkpoint setting.
- Chosen: ignore them if `repeat` is 1, and recompute such a job when it is extended. That costs one repetition.

Rotations with unequal angles in the circuit still remove the group; the field `prepare` keeps it.

The Estimator no longer folds initial gates. An unrolled `hubbard` circuit of 2.4e7 terms has the same group, term count and
value with its `x` gates and without.

## Angles beyond pi/4

The Clifford part of such an angle (U dt / 2 = 1) is no permutation of modes, so a repeated circuit with one had order 1.

- Not built: splitting the rotation into smaller ones. That truncates more often, and turns a Clifford gate into two that branch.
- Not built: larger angles in the engine. Deferred cosines are logarithms, which diverge at pi/2.
- Chosen: commuting quarter turns cancel after four repetitions. The compiler compiles a whole period, also for a shorter job,
  and a symmetry has to preserve each of its rounds. The engine is unchanged.

Processor seconds of single runs on one thread, on a loaded machine. The term counts differ by at most 2.2%.

| Job | Terms | Before | After (order) |
|---|---|---|---|
| Hubbard 10x10, U = 8, dt = 0.25 | 9.5e6 | 8.2 | 2.2 (8) |
| U = 20, dt = 0.1 | 3.5e6 | 3.4 | 0.49 (8) |
| U = 40, dt = 0.06 | 1.8e6 | 1.4 | 0.41 (8) |
| chain of 31 sites, U = 12, dt = 0.2 | 1.1e7 | 3.2 | 2.5 (4) |
| kicked Ising 9x9, ZZ angle -pi/2 | 1.4e8 | 29.3 | 8.6 (8) |
| ZZ angle 1 | 1.4e7 | 2.8 | 0.75 (8) |
| X angle 1.2 | 7.7e7 | 21.2 | 5.2 (8) |

A checkpoint does not record its group, so this needed arithmetic version 4. Large rotations that do not commute usually have
no short period, and still give order 1.

## Conserved terms

The sum of Z in a Hubbard energy lies in other cosets of the gates' group than the remaining terms, and commutes with every
layer. Leaving it out raises the order from 64 to 192, or from 32 to 96 for streamed orbits. Its strings cannot meet any
other term's, so counts and norms simply add.

## Bit-identity

`later_threshold` used the margin of the wrong group. The first version of `test_night_determinism.py`, with the six night
families at three angles, passed on 313fcf2, so it would not have caught the fault. With the periodic spin correlation added,
it fails there. It also found that gradients depended on the order of the fields in `parameters` (27.605 against 27.595),
because probes were hashed from the parameter's index.
