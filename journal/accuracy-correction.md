# Correcting values for truncation

## Problem

At cutoff 1e-5 the 12x12 Hubbard quench keeps 99.98% of the squared norm and is off by 7% after 20 steps: many small
truncated terms add up with one sign. A prototype showed that the value of everything truncated in a mean-field state
removes most of that error. It evaluated each truncated branch inside its own rounds, in an order that depended on
threads.

All times are processor seconds of one thread on a shared 32-core AMD EPYC virtual machine with AVX-512, at a load of 10
to 25. Equal runs differed by up to 1.7x. Errors are the largest over the steps named. `main` is the 12x12 quench,
against a corrected run at cutoff 1e-7 (5.9e7 terms), which differs from the one at 4e-7 by 4.9e-5. The other problems
have state-vector values: `4x4` Hubbard, the critical transverse-field Ising model on 4x6 (`Ising`), and `XXZ` on 4x5.

## Where to read the operator

| Option | Result |
|---|---|
| Evaluate truncated branches inside the rounds | Not built. Every kind of round would need it, and rounds never visit most branches that they truncate. |
| Read the terms between rounds | Not built. Cosines are deferred within a scaling span, and ending spans early would change the bits of values. |
| First order in the interaction, from the terms between steps | Rejected on paper. Its error does not shrink with the cutoff, so no comparison of cutoffs would show it. |
| Expand each term through the step down to the cutoff, and subtract the operator after the step | Chosen. It knows nothing about rounds. |

A branch below the cutoff is evaluated in the reference where it arises. That approximates it for the rest of one step,
where a truncated branch is approximated for all later steps. The first version, without sampling:

| Problem, steps | Cutoff | Terms | Plain error | Corrected error | Seconds, plain / corrected |
|---|---|---|---|---|---|
| main, 1-20 | 3e-5 | 8.6e4 | 1.8e-2 | 2.9e-3 | 0.15 / 0.56 |
| main, 1-20 | 1e-5 | 3.3e5 | 1.5e-2 | 7.6e-4 | 0.68 / 1.5 |
| 4x4, 1-40 | 2e-5 | 2.8e6 | 2.7e-2 | 1.3e-2 | 6.5 / 20 |
| Ising, 1-40 | 1e-5 | 3.6e6 | 1.3e-2 | 4.1e-3 | 5.8 / 160 |
| XXZ, 1-10 | 1e-4 | 3.9e4 | 7.4e-2 | 4.5e-2 | 0.02 / 0.69 |
| XXZ brickwork at angle 0.5, 1-2 | 1e-3 | 5.5e4 | 1.6e-3 | **0.47** | 0.08 / 0.49 |

## Sampling

Spin models cost 30 times their propagation, so the terms are sampled. A term's value at the end of one step and that
of its image under the next nearly cancel, so one sample for both adds little noise. Strings that have a value in the
initial state have no such partner at lag 0 and are always included.

The table has geometric means of the error over four cutoffs. T is the magnitude, in cutoffs, from which every term is
included. The weight makes T 1.43 times larger for each mode beyond six, and smaller for shorter strings.

| Sample | main, 1-20 | 4x4, 1-30 | Ising, 1-20 | XXZ, 1-6 |
|---|---|---|---|---|
| (no correction) | 9.4e-3 | 1.1e-1 | 1.6e-2 | 1.8e-2 |
| all terms | 5.7e-4 | 1.7e-2 | 7.7e-4 | 2.3e-3 |
| T = 16 | 5.6e-4 | 1.7e-2 | 7.8e-4 | 1.6e-3 |
| T = 64 | 5.8e-4 | 1.7e-2 | 9.4e-4 | 5.0e-3 |
| T = 256 | 6.5e-4 | 2.0e-2 | 2.1e-3 | 7.2e-3 |
| T = 64 with the length weight | 5.4e-4 | 1.7e-2 | 8.3e-4 | 2.5e-3 |
| the same, less for small operators (chosen) | 5.3e-4 | 1.6e-2 | 7.6e-4 | 2.2e-3 |
| and sampled branches (chosen) | 5.4e-4 | 1.6e-2 | 1.0e-3 | 2.2e-3 |

On main at 2e-6, the two passes took 2.6 s with all terms, 2.0 s at T = 16, 1.3 s at T = 64, and 0.6 s with nothing but
the strings that are always included. Sampling terms left the expansions of the large ones, which dominate in spin
models. Sampling the difference between expanding a branch and evaluating it halved the whole time of the XXZ runs (4.3
to 2.1 s) and took a third off the Ising runs. Large operators now take 1.1 evaluations for each term on main and 2 to 3
on the spin models, besides the pass that subtracts.

## Trials that changed little or failed

Same measure, at T = 16, where the base is 5.6e-4, 1.7e-2, 7.8e-4 and 1.6e-3.

| Trial | main, 1-20 | 4x4, 1-30 | Ising, 1-20 | XXZ, 1-6 | Verdict |
|---|---|---|---|---|---|
| Expand branches above 4 cutoffs | 5.4e-4 | 1.6e-2 | 3.2e-3 | 2.3e-3 | biased for spins |
| Expand branches above 1/4 cutoff | 5.5e-4 | 1.7e-2 | 7.4e-4 | 1.5e-3 | twice the time for spins |
| Plain cosine for a string whose branch is evaluated halfway | 5.8e-4 | 1.7e-2 | 7.7e-4 | 1.6e-3 | the field-dependent factor is kept: up to 2x better in steps 1-5 of main |
| Horizon 4.7 rad instead of 7 | 5.6e-4 | 1.6e-2 | 7.5e-4 | 1.6e-3 | chosen; also 0.17 against 0.20 on 4x4, 1-80 |
| Horizon 14 rad | 6.0e-4 | 1.7e-2 | 1.4e-3 | 1.6e-3 | lags too sparse |
| Taper over 10% or 60% of the horizon | 5.6e-4 | 1.7e-2 | 7.8e-4 | 1.6e-3 | no effect |
| Reference decays with the lag, to 1/e | 6.9e-4 | 2.1e-2 | 7.1e-4 | 1.6e-3 | worse |
| Mean field times 0.8 | 4.2e-4 | 1.5e-2 | 1.0e-3 | 1.6e-3 | depends on the model |
| Mean field times 1.2 | 7.3e-4 | 2.0e-2 | 1.7e-3 | 1.6e-3 | worse |
| Correction times 1.05 | 4.4e-4 | 1.6e-2 | 1.4e-3 | 1.9e-3 | depends on the model |
| Omit terms below 8 cutoffs (final sampler) | 6.2e-4 | 1.6e-2 | 6.5e-4 | 2.8e-3 | no gain |
| Omit terms of 8 or more modes below 64 cutoffs (final sampler) | 7.5e-4 | 1.4e-2 | 8.6e-4 | 2.2e-3 | no gain |

I expected the decaying reference to help, since Hartree-Fock does not relax. It does not, and the taper hardly
matters: most truncation happens in the last steps before a value, at short lags.

Conserved charges do not help to skip strings in the Hubbard quench. Each spin's parity is conserved, so no stored string
is odd in a spin, and particle number makes no single Majorana string vanish. Strings that are odd in a group are
skipped for other circuits.

## Repetitions with Clifford gates, and with several steps

- A repetition that flips each spin ends in another basis, and at first had only lag 0. Mapping the terms back through the
  permutation of the modes gives it all lags. With interpolated lags the error on a 14-qubit ladder fell only from 1.5e-2
  to 7.0e-3, because contributions alternate in sign with the lag. Consecutive lags give 2.9e-3.
- A second-order Hubbard step is two growth steps. Rebuilding the tables for each took 3.0 s over 20 steps at cutoff 3e-5,
  and keeping both sets takes 0.5 s.
- With the interaction first, the hopping rounds have to be expanded too: 14 s against 7 s plain at cutoff 1e-6. Twenty steps
  unrolled into one repetition took 7.3 s against 4.2 s.

## Terms at equal error

Main, with round groups and orbits, against corrected runs at 2.5e-8 (steps 1-20) and 1.8e-6 (steps 1-40).

| Cutoff | Terms | Plain, 1-20 | Corrected | | Cutoff | Terms | Plain, 1-40 | Corrected |
|---|---|---|---|---|---|---|---|---|
| 1e-5 | 3.4e5 | 1.5e-2 | 7.8e-4 | | 8e-5 | 4.0e5 | 1.5e-1 | 6.0e-2 |
| 5e-6 | 8.1e5 | 7.6e-3 | 2.9e-4 | | 4e-5 | 1.4e6 | 6.4e-2 | 3.8e-2 |
| 3.5e-6 | 1.3e6 | 5.0e-3 | 1.8e-4 | | 2.8e-5 | 2.8e6 | 4.5e-2 | 2.2e-2 |
| 1.8e-6 | 2.4e6 | 2.3e-3 | 2.7e-4 | | 2e-5 | 4.9e6 | 3.4e-2 | 1.1e-2 |
| 9e-7 | 5.7e6 | 1.2e-3 | 2.3e-4 | | 1.4e-5 | 9.1e6 | 2.3e-2 | 1.4e-2 |
| 6e-7 | 8.9e6 | 8.1e-4 | 1.6e-4 | | 1e-5 | 1.6e7 | 1.9e-2 | 1.4e-2 |
| 2e-7 | 2.9e7 | 2.6e-4 | 3.3e-5 | | 7e-6 | 3.0e7 | 3.1e-2 | 9.2e-3 |
| 1e-7 | 6.2e7 | 2.8e-4 | 1.8e-5 | | 5e-6 | 5.3e7 | 2.4e-2 | 5.2e-3 |
| 5e-8 | 1.3e8 | 2.0e-4 | 3.4e-6 | | 3.5e-6 | 9.5e7 | 9.2e-3 | 2.7e-3 |

The aims were 30x fewer terms and 8x less time at 2e-4 over 20 steps, and 10x and 3x over 40 steps. The error oscillates,
so the gain depends on whether one counts the first cutoff that reaches an error or the one from which it stays below.

| Steps, error | First reached: terms, time | Stays below: terms, time |
|---|---|---|
| 1-20, 2e-4 | 100x, 41x | 15x, 10x |
| 1-40, 2e-2 | 3.3x, not timed | 19x, 10x |
| 1-40, 1e-2 | 3.2x, 1.7x | 3.2x, 1.7x |

## Other truncation settings under the correction

These change the operator, so they are the user's choice. They were measured with per-gate rounds.

| Setting | Problem, steps | Terms | Corrected error | Without the setting |
|---|---|---|---|---|
| `branch_cutoff` = `cutoff` / 10 | main, 1-20 | 1.6e6 | 1.9e-4 | 2.0e-4 at 1.6e6 terms, in a third of the time |
| `max_majorana_length` 6 | main, 1-20 | 9.7e5 | 6.6e-5 | 2.6e-4 at 7.6e5 terms |
| `max_majorana_length` 6 | 4x4, 1-30 | 1.3e6 | 1.1e-3 | 9.4e-3 at 1.5e6 terms |
| `max_majorana_length` 6 | 4x4, 1-40 | 1.3e6 | 1.7e-2 | 2.1e-2 at 1.5e6 terms |
| `max_majorana_length` 8 | main, 1-20 | 1.6e6 | 2.0e-4 | 2.0e-4 at 1.6e6 terms |

A sparsely populated sector of length 8 is worse than its mean field. A length limit has an error of its own that no
comparison of cutoffs shows, so it is no default.

## Not tried

Projecting dropped strings onto shorter ones, the interaction picture and learned importance weights all change the
operator, which the correction must not. A reference with first-order correlations needs a four-index table, about 2e9
entries for each lag at 12x12.

## Cheap corrections

Lists of three cutoffs took a third of the night's processor time. The aim was 1.8 times the finest cutoff alone, of which the
three propagations take 1.25 to 1.55. The table has that ratio for the night's families, from single runs on one thread at a load
of 30 to 60. The first column is the engine with round groups, at 8e6 terms like the second. The third has 1e7.

| Family | Before | Sparser sample, shared and narrow tables | And one scan, a sparser sample still, an end at 20% |
|---|---|---|---|
| quench | 6.7 | 3.0 | 1.4 |
| periodic | 5.4 | 1.8 | 1.5 |
| disordered | 1.7 | 2.1 | 1.5 |
| qasm | 2.7 | 1.9 | 1.5 |

| Change | Its own effect |
|---|---|
| The threshold grows with sqrt(terms) and with the truncated norm; diagonal strings are sampled, with a control variate | 60 quench steps: 8.8 s to 3.7 s. Corrections move by at most 8% of the bar. A sample twice as sparse moved them by 14%, and 31% late; rejected |
| A copy of the sample serves both passes between two steps | one scan for two. The scans were 16% of the quench list, and are 3% together with the next row |
| Corrections end once 20% of the squared norm is truncated | the last 25 of 80 quench steps. From 12% on, the bar already was the observable's range |
| Steps with over 1.5 rad on a mode get 1/32 of the evaluations | 2x2 Hubbard at time step 1: 4.7 s to 0.2 s. Floquet corrections end after three steps |
| Runs of a process share their tables | the example at tolerance 3e-2, where tables dominate: 1.4 s to 0.2 s, with two more cutoffs |
| Tables have one lane if a job needs only lag 0 | seven time-dependent 12x12 steps: 146 MiB and 3.6 s to 23 MiB and 0.3 s for the whole process |

- The prototype's filter of packed keys was not taken: a hash of the key rejects as many terms, for every key format.
- Keeping slot numbers instead of a copy would break when terms move between steps. The copy stays valid then, since only
  the union over the workers matters.
- Floquet lists took 2.4 to 4 times the finest cutoff with no time in corrections: the flag alone turned streaming off.
- Gradient lists miss the aim, at 1.8 to 2.3 for 1e8 terms. Their three propagations alone take 1.55. Of the list's time, 12% is
  corrections and 13% is moving streamed orbits into the table after each step, where the sample needs their representatives.
  A sample that is sparser by the number of a state's distinct images left the 12% unchanged, and was removed.

With streaming restored, the median and range of three alternating pairs were:

| Terms | quench | periodic | disordered | qasm | floquet | gradient |
|---|---|---|---|---|---|---|
| 1e7 | 1.6 (1.4-1.8) | 1.5 (1.3-1.8) | 1.5 (1.3-1.6) | 1.3 (1.2-2.0) | 1.6 (1.5-1.7) | 2.1 (1.9-2.4) |
| 1e8 | 1.2, one pair | 1.3, one pair | 1.2, one pair | 1.2, one pair | 1.1 (1.0-1.3) | 1.8 (1.7-2.2) |

Ratios below the 1.25 of the propagations alone are noise from the changing load.
