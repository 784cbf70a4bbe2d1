# The cumulant reference for fermions

**Problem.** The correction of a [term budget](term-budget.md) needs the values of strings, and of the sums of their branches,
in an approximation of the evolved state. The [prototype](prototype-term-budget.md) had one for open Hubbard lattices, Fock
states and steps of 0.025. It took 55 s and 190 MB at any budget, and its evaluations were most of a run.

Times are processor seconds on 4 of 32 virtual Ice Lake cores, while compilers kept the others busy. They vary by 1.5x from
run to run. Errors are RMS errors of Z in steps 1-20, 21-40, 41-60 and 61-80, and terms are stored terms. The constants were
chosen on the 4x4 and 3x4 Neel problems at U = 4, the other 3x4 problems, and differences between references on 12x12.

## What replaced the prototype's constants

| Prototype | Now |
|---|---|
| 50 steps, 16 fixed lags | The horizon is 3.5 over the RMS angle of a mode near the observable, and at most 2.5 over that of the quartic gates. Lags are fixed fractions of it |
| One time step for each Trotter step | Up to an RMS angle of 0.15, the layers are summed and a time step covers that angle. So the cost does not depend on the Trotter step. Above it, each layer is applied |
| Moments advanced, and pair products subtracted again | The connected equations, which need 5 quartets for each gate instead of 9 |
| Plaquette seeds | Every term of the equations proposes candidates: products of three pairs, and of a quartet and a pair |
| 0.6 for each site of distance | The eighth root of a mode's probability in a random walk along the gates |
| Cutoff 1e-4 | A count: a quarter of the terms, and 250 times their root beyond 1e6 |
| All pairs | Pairs above 1e-6, at least 30,000 of them if there are so many |
| Spin parities, and 8 listed symmetries | Parities from the span of the gates and the initial cumulants; the subgroup that fixes the state, with signs from a linear system |
| An index of all 8 images (134 MB) | One entry for each orbit. Its key is the least hash over the group, computed in one or two vectors |

The engine's selector and layer matrix are not used. Candidates come from products of values, which no branch table has, and
the orbits are those of another group.

With single layers and complete sets, the values of strings of 2, 4, 6 and 8 modes equal the prototype's within 0.006 at all
lags. Without absorption, the first three lags of Fock states equal state vectors within 7e-6, for steps up to 0.025.

## A wrong guess: the missing 15%

The first runs erred 4 times as much as the prototype in steps 21-40. I suspected missing quartets, the summed layers, skipped
small factors and the signs of long strings, and none changed the error by more than 15%. The engine absorbed and selected
before the interaction layer, while the lanes are in its middle. Four problems at 8e4 terms:

| The engine's step | 1-20 | 21-40 | 41-60 | 61-80 |
|---|---|---|---|---|
| absorb/2, U, hops, absorb/2 | 3.9e-5 | 6.9e-3 | 2.0e-2 | 2.2e-2 |
| absorb/2, U, absorb/2, hops | 1.2e-4 | 4.9e-3 | 1.8e-2 | 2.0e-2 |
| absorb/2, U/2, hops, U/2, absorb/2 | 2.6e-5 | 1.5e-3 | 1.6e-2 | 1.9e-2 |

The engine now selects between the halves of U, and absorbs on both sides of it. On six other problems that gives 1.0e-3 in
steps 21-40, against 0.9e-3 for the last row.

## The size of the reference

12x12 at 2e5 terms, as the difference from the same run with 2e6 rows. That run's own error is about 1e-2 in steps 41-60.

| Rows | 21-40 | 41-60 | 61-80 |
|---|---|---|---|
| 5e3 | 7e-4 | 4.4e-3 | 1.2e-2 |
| 2.5e4 | 2e-4 | 2.2e-3 | 1.1e-2 |
| 1e5 | 1e-4 | 4.3e-3 | 6.1e-3 |
| 2e5 | 2e-4 | 3.5e-3 | 2.9e-3 |
| 5e5 | 1e-4 | 0.7e-3 | 2.0e-3 |
| 1e5, with exponents 0.06, 0.2 and 0.3 of the probability | | 3.4e-3, 5.1e-3, 9.6e-3 | 6.4e-3, 5.8e-3, 2.4e-2 |
| 1e5, complete after 40% of the lags instead of 80% | 2e-4 | 4.8e-3 | 6.1e-3 |
| 8e4, growing until the last lag, at 70% of the time | 1e-4 | 3.4e-3 | 7.6e-3 |

**Pairs first shared the quartets' count.** A free model with 150 terms was then worse with the correction than without it. A
least score of 1e-4 for pairs still left an error of 3e-3, and 1e-6 costs only 15% more rows. Quartets at first proposed no
pairs, so singlets never gained kinetic energy.

| Terms | Rows on 12x12 | Seconds | Kept memory | Peak |
|---|---|---|---|---|
| 1e3 | 9.6e3 | 0.16 | 3 MB | 7 MB |
| 1e6 | 2.6e5 | 9 | 68 MB | 120 MB |
| 2e7 | 1.1e6 | 53 | 255 MB | 534 MB |
| Prototype, on the same busy machine | 9e5, with half the group | 70-89 | 190 MB | |

Deriving the equations once for each selection, instead of in each of its 2 to 4 stages, took a row from 50 to 39 us. Four
threads gave 3.5 times the speed of one; the candidates were sharded afterwards, since their lock was 3% of the time.

## Time steps and lags

| Change, each by itself | 21-40 | 41-60 | 61-80 |
|---|---|---|---|
| None: one time step between lags; six problems at 4e4 and 1.2e5 terms | 1.35e-3 | 1.35e-2 | 2.07e-2 |
| Two time steps (kept) | 1.05e-3 | 1.18e-2 | 2.13e-2 |
| Substeps of 0.1 for the interaction alone | 1.24e-3 | 1.26e-2 | 2.13e-2 |
| The quartets' absorption times 0.6, 1.5 | 1.28e-3, 1.45e-3 | 1.36e-2, 1.41e-2 | 2.25e-2, 2.10e-2 |
| Absorption that rises from 0 over the memory time | 1.28e-3 | 1.36e-2 | 2.12e-2 |
| Horizon 2.7, 4.5 instead of 3.5 | 1.23e-3, 1.49e-3 | 1.03e-2, 1.54e-2 | 2.37e-2, 2.06e-2 |
| A taper from 40% of the horizon instead of 70% | 1.15e-3 | 1.01e-2 | 2.37e-2 |

Lags 0, 1, 2, 3, 5, 7, ... instead of 0, 2, 4, 6, 9, ... lower steps 21-40 by 27%, and change no other window. A third-order
series for the hops raised the error of long free strings above 4e-4, so it has order 4.

## Evaluation

Quadratic gates act on blocks as a derivation. So a table of each block's summed hops replaces their branches, which would
be about half of the lookups. It must hold the neighbors of stored blocks too: the corrector subtracts the kept branches, and
any inconsistency would reach every term. Branches of the interaction share the moments of the string's subsequences, and the
string's own value is one more sum.

Quartets have 16-bit lanes. That rounding defines the reference, so it is harmless for values. In hop sums it is an error, and
strings of 4 modes add a stored remainder. Enumerating their hops instead took 6.7 us, against 1.8.

| 12x12, 2e5 terms; us for a value and its branches | 4 modes | 6 | 8 | 10 |
|---|---|---|---|---|
| First version | 7.0 | 4.8 | 10.3 | 33 |
| Shared value, bucket addresses in vectors, prefetched pairs, unrolled short sums | 1.8 | 3.5 | 7.6 | 23 |

A string of 6 modes needs about 200 quartets and 400 products of lanes. I estimate 70 instructions for each quartet, or 2 us for
the string on an idle core, so this design has little left. The time is spread evenly over keys, searches and sums.

| Idea | Result |
|---|---|
| Skip the arithmetic of absent quartets | 84% of the lookups find a row on 12x12, and 99.9% on 4x4 |
| Values only up to 10 modes, or quartets only up to 8 or 10 (prototype, 3e5 terms) | 2 to 6 times the error in steps 41-60 in 7 of 9 runs on 4x4, although few terms are that long. A limit of 12 equals 14 at this budget, except for stripes |
| Sample the branches, with the lag derivative as a control variate | A tenth of the cost adds noise of 5e-3 at step 48 and 1.2e-2 at step 72, as much as the error. 40% adds 1e-3 and 3e-3. Scores with the string's value beat the coefficient alone by only 1.3x on Neel states, and fail without a floor |
| Leave out the small terms' residuals | Up to 10 times that noise |
| **Keep each term's values between windows** | 85-92% of a window's terms were in the previous one, so 80 steps evaluate 2.1 budgets instead of 10, without noise. The corrector does this |

A state that the operator's group does not fix costs one evaluation for each coset: 4 to 9 s instead of 1 for on-site ZZ at 8e4
terms, whose group has order 24. Beyond 64 cosets there is no reference. The table uses a subgroup of order 16 at most.

## The prototype's open faults remain

The error of an estimate is the reference's error on what the operator loses. Lookups and time steps are no longer the limit:
on small lattices the sets are complete, and no setting above moves the mean late error by more than 25%. What is missing are the
cumulants of 6 and more modes.

**Late errors.** Holding the mean of the last five lanes beyond the horizon, instead of 0, gave 7e-3 instead of 1.3e-2 in steps
61-80 of the 3x4 Neel problem, but 7e-2 instead of 1.7e-2 for stripes, and 1.2x over eight problems. A horizon of 5.6 without a
taper gave 1.13x. So late lanes are no better than 0.

They also still fail to fall steadily, so a comparison of budgets can underestimate them. The plain value leans toward 0, and
the correction restores too little of it: at step 80 of the 4x4 problem the exact value is -0.108, the plain value -0.048 and
the estimate -0.058, with 6.25e5 terms.

| Neel, U = 4 | Terms | 41-60 | 61-80 |
|---|---|---|---|
| 4x4 | 1.2e5 | 3.9e-3 | 8.2e-3 |
| 4x4 | 6.25e5 | 7.5e-3 | 2.6e-2 |
| 3x4 | 1.2e5 | 1.1e-3 | 1.1e-2 |
| 3x4 | 4e5 | 1.0e-2 | 3.2e-2 |
| 3x4 | 6.25e5 | 1.5e-2 | 2.2e-2 |
| 3x4, the reference's absorption factor 0.5 instead of 1.25 | 4e5 | 1.5e-3 | 4.1e-2 |
| 3x4, factor 2.5 | 4e5 | 2.0e-2 | 3.6e-2 |
| 3x4, horizon 5.6 without a taper | 4e5 | 1.0e-2 | 3.3e-2 |

So at this budget the factor moves steps 41-60 by about their error, and could measure it. No factor fixes the last steps.

**U = 8.** The correction overshoots: at step 40 of the 3x4 problem, the plain value errs by -0.11 and the estimate by +0.07. The
limit of 2.5 on the interaction's angle lowers steps 41-60 of four problems at U = 6 and 8 from 3.6e-2 to 2.7e-2, and raises steps
61-80 from 4.8e-2 to 5.6e-2. I kept it, since earlier steps are the ones that can be trusted. Cumulants of whole pairs of sites
are the next thing to try.
