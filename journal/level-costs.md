# Scheduling levels by counted work

All times are processor seconds of single runs with one thread on a loaded machine, unless stated. The families are those of
`benchmarks/accuracy/independent_families.py`. They have therefore influenced these costs, but no constant of an error bar.

## Problem

The [race of cutoffs and budgets](accuracy-series.md) counted only stored terms. Both corrections cost more than that:

| Level | Modelled | Measured |
|---|---|---|
| Schwinger model, budget 4e4, 47 steps | 1.7 | 64 |
| Kagome magnet, cutoff 2^-11, 30 steps | 0.03 | 1.7 |

So the Schwinger model at tolerance 0.01 and 1e5 terms took 166 s for 25 trusted steps, where 0.6.0 meets that tolerance for 25 steps in
17 s with its default limit. And small jobs spent over half of their time in cutoffs, before a budget was tried.

## The counts

| Option | Outcome |
|---|---|
| Measured time | Impossible: `points` would depend on the machine |
| A factor from the gates for each mode | Not built. The Schwinger model's cost for each term varied from 290 to 1,600 us with the budget |
| The evaluations that really run | Not built. Stored values and early evaluations depend on restores and on waiting |
| The matrix entries | They fitted no better than the terms, and would tie `points` to a statistic of the engine |
| **`RunStatistics::evaluation_work`** | Chosen. A cutoff counts its evaluations. A budget sums a nominal cost of each nonzero term in each window, a quarter of it if the value is stored |

A fermionic moment takes 0.25, 0.5, 1.3 and 3.5 us for 6, 8, 10 and 12 modes. Its branches multiply that by about three quarters of the quartic
gates on those modes: 10 modes took 7 us in a Hubbard ladder, and 141 us in the Schwinger model. A spin string takes 0.45 us for each mode with its branches.

A least-squares fit to all levels of 13 jobs was within 1.7 times for every level above 0.5 s, except the cutoffs of the Schwinger model, which take
2.3 times their cost. The constants of budgets were then adjusted to a faster engine, on the main job: its budgets 6.4e5, 2.56e6 and 1.6e7 cost 21, 100 and
579, and took 20, 92 and 441.

## The rules

| Rule | Why |
|---|---|
| Trailing cutoffs get twice the cost at which budgets passed them, over their own cost, and at most an equal share | A series that leads only because it had more time says nothing. The fixed quarter allowed a loss of 5 times |
| If that share is below 1 and the cutoffs are expected to miss the tolerance, they wait for the last budget | Without this, the main job ran cutoffs of up to 1.8e7 terms for 33 s. Now one of them remains, for 3 s |
| If evaluations cost over 8 times the operator for each state, the last budget is the limit times 4 over that ratio | Cutoffs that have reached `max_terms` cannot bound the time of budgets |

**Wrong guess:** that the last rule could start at a ratio of 4. The ionic Hubbard model had 4.04, got the budget 99,032 and lost a trusted step.

That rule trades steps for time: at 1e5 terms the Schwinger model trusts 19 steps instead of 25. A higher `max_terms` gives them back.

| Schwinger model | 0.6.0 | Before | These rules alone | With the faster evaluator too |
|---|---|---|---|---|
| 0.01, 1e5 terms: seconds; trusted steps | 5.5; 14 | 166; 25 | 11.1; 19 | 5.6; 19 |
| 0.03, 5e4 terms | 2.5; 14 | 46; 26 | 8.8; 22 | 3.3; 22 |
| 25 steps, 0.01, default limit; all trusted | 17 | not run | not finished before the factor of two was added | 24 |

With these rules alone, eleven other families at 0.01 and 1e5 terms took 114 s instead of 154, with equal trusted steps apart from that wrong guess.

## The main job

Default limits, two threads, before the bars of budgets were recalibrated: 461 s and 49 trusted steps before cutoffs waited. The budget 1e7 took 295 s
of that, 2.56e6 took 99, and all smaller budgets 27. With `max_terms` 1.6e7 it took 569 s and trusted 50 steps.

| Option | Outcome |
|---|---|
| End the second-last budget after 56 steps | Not built. It saves 7%, and steps 57 to 80 would come from a quarter of the terms |
| One reference for all levels | Not built. A reference grows with the budget, and the comparison of levels would no longer show its error |

## Progress

Reported over true fraction of the processor time, after the first fifth. The forecast includes the cutoffs that follow the last budget.

| Job | Before that | With it |
|---|---|---|
| 12x12, 80 steps, 0.01, 3e5 terms | 0.89 to 1.50 | 0.67 to 1.17 |
| Flux ladder, 4e5 terms | 0.95 to 1.75 | 0.95 to 1.46 |
| Ionic Hubbard, 3e5 terms | 0.92 to 2.18 | 0.92 to 1.52 |
| 12x12, 80 steps, 0.01, 1.6e7 terms | 0.68 to 1.08 | |
| 12x12, 40 steps, 0.01, default limit; formerly 0.05 to 1.0 | 0.72 to 1.22 | |

Jobs of under 10 s still reached 2 to 3, since their first fifth ends before any budget has run.

## Time limits

The pilots of `max_seconds` now have the limits 625 x 4^k, and each passes its levels to the next and to the job. A limit between 2 and 8 times
the last pilot's adds one budget. So a job can leave up to about 40% of its time unused, since the next larger limit adds two.

**Wrong guess:** that reuse alone would fill the time. Eight jobs of 3 to 40 s used 31 to 106%, because the first pilot is mostly cutoffs. With the time of its last
budget alone they used 40 to 125%. The overrun came from cutoffs after the last budget, so later pilots count their whole time.
They then used 42 to 83%, where the earlier code used 57 to 106% on nearly the same jobs. **So the time is no better filled**, but none overran it.
A kagome magnet once spent its 12 s on pilots without budgets and trusted 1 step instead of 10, so pilots start at 1e4 terms where the nominal limit allows it.

**The last pilot as the job.** On more problems those pilots did overrun: in 6 of 36 jobs of 5 to 25 s, by up to 87%, on a machine with a load average
near 110. There the same pilot's time varied by up to 2 times. Most overruns followed a first pilot that had timed out, whose levels were lost.

| Change | Why |
|---|---|
| The final limit runs as a pilot too, with a deadline at 98%. The job takes the last pilot that finished | No forecast can then overrun. A missed deadline costs up to 8 times the terms, so the forecast stays cautious |
| A timer cancels the pilot within a growth step | With checks between steps alone, an fSim ladder took 111% |
| The first pilot has 625 terms, and the second 5,000 or 1e4 | The first is the fallback. With always 1e4, a Kondo lattice trusted 0 steps instead of 10 in 6 s |
| A further pilot follows if the remaining time allows 1.5 times the terms | Fixed costs had misled the forecast: a time crystal used 22% |

Both versions then ran side by side on 18 problems, for 6 and 20 s with one thread, once each. The rules had seen these problems.

| | Before | After |
|---|---|---|
| Share of the time: least, median, largest | 22%, 74%, 126% | 42%, 70%, 98% |
| Jobs over their time | 4 | 0 |
| Trusted steps, summed | 339 | 370 |
| `max_terms`, geometric mean | 1 | 1.32 |

Ten jobs got under 0.8 times the terms, and three trusted one step fewer. **The median job fills its time no better.** A limit of 8 times a
pilot's costs about 1.5 times as much as one of 7.9 times, so the time between those buys no terms. A job that cannot complete 625 terms in half of
its time runs 156 terms without a deadline: 0.3 s took up to twice as long. Jobs of over 64 runs keep no levels, and so still rely on the forecast.

A cluster assumed an efficiency of 70% at any size, where 16 machines had 14%. It now assumes the root of the worker count as the speed-up.

## Correlators

They ended in `null` because only the reported level had imaginary parts. They now keep the coarser levels' values and bars. In the two independent
families, at four settings each, none of 1,419 errors exceeded 0.57 bars.
