# Choosing between cutoffs and term budgets

## Problem

An `accuracy` job ran only cutoffs: 32 of the main job's 80 steps were trusted, the others were `null`, and its progress
stood at 93 to 95% for most of the run. Term budgets are far more accurate for each term on Hubbard quenches, but cost more
for each term, resolve only 1e-6, and gain nothing on some models.

## Options

| Option | Outcome |
|---|---|
| A rule on the job (model, U, angles, tolerance) | Not built. It cannot know whether cutoffs meet the tolerance cheaply, and a wrong choice loses trusted steps |
| Both series, the leader gets most of the time | Chosen. Jobs below a processor second are untouched, and cutoffs continue while their own optimistic extrapolation exceeds the budgets' trusted steps |
| Budgets get a quarter of the cutoffs' cost in all cases | First version. On 12x12, 40 steps, tolerance 0.01, cutoffs used 40% of 17 s before budgets led. Budgets now get an equal share once cutoffs drop steps |
| Budgets also for registers that cutoffs can fill | A chain of 9 spins, which cutoffs solve exactly, went to budgets and its fault script took 186 s. Excluded |
| End coarser budgets by the expected gain of the last | Not built. Their ends would depend on `max_terms`, so a refinement would repeat them. They end after twice their trusted steps |
| Last budget from the fixed sequence | Not built. A time limit would be used to within a factor of 4. The last budget is the limit itself |
| Default last budget 2e7 | By the rates below it needs about 60 s of 32 cores for the main job, and 4.6 GB. The default is 1e7 for budgets; a stated `max_terms` is used in full |

A refinement is a fresh run that looks its levels up in a history. No decision has to be independent of the target, and
equality with a fresh job holds by construction. Cutoff levels whose end depends on `max_terms` are computed again.

## Cost model

Processor seconds of one thread, on a loaded machine, for each stored term and step:

| Problem | Cutoff 1e-5 | Budget 4e4 | Fixed cost of a cutoff run |
|---|---|---|---|
| Hubbard 12x12, 30 steps | 0.44 us | 1.1 us | 0.19 s |
| Hubbard 4x4, 30 steps | 0.70 us | 1.07 us | 0.02 s |
| Hubbard chain of 24, 60 steps | 0.37 us | 0.94 us | 0.03 s |
| Ising 7x7, 20 steps | 0.77 us | 1.18 us | 0.07 s |

The model has 0.4 and 1.2 us, and 3 us for each mode and step. It ignores the number of layers in a step.

## Progress

The fraction is the spent cost over a forecast, which simulates the remaining levels from the last error bars. It is
wrong by up to the ratio of two levels where a job meets its tolerance a level earlier than predicted, and while the
series that will lead has not yet taken the lead.

Reported over true fraction of the processor time after the first fifth, single runs of one thread:

| Job | Range |
|---|---|
| 12x12, 80 steps, 0.01, `max_terms` 3e5 | 0.60 to 1.14 |
| 4x4, U = 8, 60 steps, 0.01, `max_terms` 2e5 | 0.76 to 1.40 |
| 12x12, 20 steps, 0.001 (cutoffs; 0.6.0 had 1.0 to 4.7) | 0.72 to 1.82 |
| 12x12, 26 steps, 0.01 (cutoffs) | 0.93 to 2.03 |
| 12x12, 40 steps, 0.01 (met by the budget 1.6e5, long before the forecast) | 0.05 to 1.0 |

## The main job

One run with default limits at commit 85de8ed, on three threads of a loaded machine, took 1,374 processor seconds and
2.0 GiB. The budget 1e7 ended after 56 steps. It trusted 48 steps to 0.01, and its bars were within 0.001 for 34. They
were 0.0107 at step 50, 0.016 at 60 and 0.040 at 80. The targets of 50 steps in 30 s of 32 cores, and of 36 steps, are
missed. `max_terms` 1e6 trusted 44 steps in 92 processor seconds, and 3e5 trusted 42 in 22.

### Where its time goes

Processor seconds of each level at commit 6ee1d0d, on three threads of a loaded machine. The run was ended in the budget 1e7.

| Levels, in order | Steps | Trusted | Seconds |
|---|---|---|---|
| 11 cutoffs to 2^-17, and the budgets 625 and 2,500 | 80 | 20 | 11 |
| Budgets 1e4, 4e4, 1.6e5 | 80 | 27, 32, 37 | 0.6, 2, 10 |
| Budget 6.4e5 | 80 | 48 | 35 |
| Budget 2.56e6 | 80 | 45 | 193 |
| Cutoffs 2^-18, 2^-19 | 51, 46 | 24, 27 | 4, 11 |

Only the last two cutoffs contribute nothing. Their extrapolation allows 51 and 46 steps, and the budgets had fallen back to 45.
Postponing such cutoffs until the budgets have finished would save the second, about 1% of the job. It was not built: a job whose
cutoffs win would first pay for all budgets. Ending the budget 2.56e6 after 64 steps would save at most 40 s, but steps 65 to 80
would come from a quarter of the terms. Neither approaches 30 s of 32 cores.

## Many interaction gates

A Schwinger model of 14 qubits, with all-to-all ZZ, took 76 processor seconds at `max_terms` 5e4, and 0.6.0 took 4.8. Each
interaction gate on a string's modes adds a moment of two more modes to the sum of its branches.

| Option | Outcome |
|---|---|
| Count the cost in the scheduler | Not built. Budgets lead here, so they would run anyway |
| Evaluate only shorter strings | Not built. Long products of Z have large values, and the error bars would not see them |
| The lag derivative replaces the branch sum if gates x 2^modes exceeds a limit | Chosen. Small terms already omit that residual |

| Limit | Longest summed string | Budget 1e4, 40 steps | The `accuracy` job | Its RMS error in steps 1-10, 11-20, 21-30 |
|---|---|---|---|---|
| None | 16 | about 7 s | 76 s | 4.6e-7, 2.2e-4, 9.9e-3 |
| 50,000 | 8 | 4.3 s | | |
| **8,192** | 6 | 1.8 s | 17 s | 3.9e-7, 2.2e-4, 9.9e-3 |
| 3,000 | 4 | 1.2 s | 14 s | 1.3e-6, 2.4e-4, 9.9e-3 |

All three jobs trusted 26 steps, and their bars differed by at most 2%. This is one of the independent families, so it has
influenced this limit, but no constant of an error estimator.

These runs exempted strings with up to 4 gates for each mode. An extended Hubbard ladder of 2x4 sites has up to 7. At 2e4 terms its
estimates moved by up to 0.4 bars, its bars narrowed by up to a third, and it gained little time. The bars still covered the distance
from 4e5 terms, but they were calibrated with the residuals, so the exemption is 9, which includes the square lattice. The
Schwinger job then took 15 s, with the same errors.

## Time limits

Pilots at 1/64 of the nominal limit were dominated by fixed costs, and three jobs used 31 to 33% of their 10 to 15 s. With
1/32 and a second pilot, they used 30 to 63%, the higher figures on a shared core. Longer limits were not measured.

## The limit on branch sums is withdrawn

Commit 65059b3 also applied to the ring exchange of bug 333, whose generators are quartic. There it made the last error 9 times
as large, and an error 1.72 times its bar, since all budgets shared it. It is reverted, so the Schwinger model again takes 76 processor
seconds against 4.8 in 0.6.0. The independent figures were measured with it. A cost model that knows the evaluator is the safer way.
