# Where the time goes on separate machines

## Questions

One machine cannot answer these: its workers have equal speeds and no network, and it holds a tenth of the terms.

1. In which phases do 16 machines of 8 cores spend the main job's time, with a budget of 1.6e8 terms and with the cutoff
   4.5e-7? Do they compute, send or wait, and why are the last ones last?
2. What is the weak-scaling efficiency of both engines there? It was 14% and 17% at that size.
3. The first cutoff run lost its time to an unbalanced map, three moves and two evictions. What do uniform labels and shares by
   speed gain on 16 such machines? And how long does the `accuracy` job take, now that its small levels use few machines?

## Method

The cutoff jobs have the [layer rule](layer-rule.md), which then started at 2^21 terms in the first run and at 2^23 in the second.

The machines are virtual, with 8 AMD EPYC cores and 32 GiB each, TLS and default saves. Their network is a software tunnel on their own cores,
which carries about 250 MB/s. This is a sixteenth of the lab's cores. I did not borrow more while this size misses its target. Each
row is one run without a fault, on one of two sets of machines whose speeds differed 1.5-fold.

`python3 -m benchmarks.cluster.summarize_phases` prints the tables from the workers' logs; phases under 2 s are omitted. A machine has
finished a phase after its own time in it, without its wait for peers that had not sent. "Half", "90%" and "Last" are quantiles over the
machines in each step, summed over the steps, in seconds. The next five columns divide the time up to the 90%. The three after them say why the
last machine took longer than the median one. Steps under 0.1 s are not logged.

| Job | Seconds | One machine, a sixteenth of the terms | Efficiency | Limit: processor | Limit: network |
|---|---|---|---|---|---|
| **Tolerance 0.01, 1.6e8 terms**, 74 steps trusted | 342 | | | 68 | 30 |
| Its last budget alone | 229 (423 before) | 55 (51-67) | 22% (14%) | 49 | 23 |
| Cutoff 4.5e-7, first map, two machines evicted | 228 | 60 (49-71) | 25% | 58 | 14 |
| **Cutoff 4.5e-7**, uniform map | 187 (0.6.0: 248) | 56 (49-74); 0.6.0: 46 (39-54) | 29% (17%) | 54 | 21 |

Figures in parentheses after "before" and "0.6.0: 248" are from earlier machines. Efficiency is entries per second and machine, over those of the median single
machine. The processor limit is the run's entries at that machine's rate on all 16. It is a limit for this code: the cutoff job's 1.4e11 random
accesses alone would take 11 s at 10 ns each. The network limit is the bytes sent, over 16 times 250 MB/s. **So the runs take 3.5 to 5 times their limits.**

## The main job, with a tolerance

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 62.2 | 43.2 | 60.8 | 73.3 | 60% | 4% | 10% | 0% | 26% | 11% | 82% | 7% | 56.50 |
| evaluation | 48.7 | 38.8 | 45.6 | 48.3 | 76% | 0% | 9% | 0% | 14% | 25% | 52% | 23% | 20.48 |
| other | 45.0 | 21.8 | 23.5 | 24.9 | 86% | 1% | 6% | 0% | 7% | 0% | 43% | 57% | 0.04 |
| linking | 42.4 | 28.6 | 36.2 | 41.7 | 70% | 2% | 9% | 0% | 19% | 19% | 80% | 1% | 21.55 |
| early evaluation | 33.3 | 32.0 | 47.3 | 53.1 | 70% | 0% | 0% | 0% | 30% | 0% | 100% | 0% | 0.00 |
| selection | 30.8 | 18.7 | 25.0 | 28.7 | 59% | 3% | 16% | 0% | 22% | 20% | 76% | 3% | 8.72 |
| matrix | 20.5 | 9.8 | 14.2 | 18.2 | 47% | 1% | 26% | 0% | 27% | 11% | 49% | 40% | 11.99 |
| moves | 18.6 | 6.1 | 13.7 | 18.9 | 19% | 0% | 33% | 0% | 48% | 2% | 13% | 85% | 12.17 |
| indexing | 6.7 | 2.4 | 3.6 | 5.2 | 70% | 0% | 1% | 0% | 28% | 22% | 72% | 7% | 0.04 |
| reference | 5.9 | 5.4 | 8.3 | 9.6 | 70% | 0% | 0% | 0% | 30% | 0% | 100% | 0% | 0.00 |
| ranking | 4.7 | 2.5 | 3.6 | 4.3 | 67% | 1% | 5% | 0% | 27% | 27% | 60% | 13% | 0.14 |
| totals | 3.0 | 0.5 | 1.2 | 1.7 | 34% | 6% | 15% | 0% | 45% | 6% | 32% | 62% | 0.00 |
| all | 326.4 | 213.2 | 288.2 | 335.5 | 65% | 2% | 10% | 1% | 24% | 11% | 71% | 19% | 131.64 |

The budgets up to 1e7 end after 98 s, that of 4e7 after 151 s, and the last takes 191 s. "other" is mostly the small levels, for which the idle
members wait.

## Its last budget alone

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 43.0 | 31.0 | 46.2 | 61.3 | 62% | 2% | 8% | 0% | 28% | 1% | 98% | 1% | 43.26 |
| evaluation | 40.3 | 28.2 | 33.9 | 38.9 | 71% | 0% | 14% | 0% | 15% | 1% | 75% | 24% | 14.81 |
| early evaluation | 35.0 | 35.5 | 46.8 | 49.4 | 74% | 0% | 0% | 0% | 26% | 0% | 100% | 0% | 0.00 |
| linking | 30.3 | 21.1 | 25.5 | 28.2 | 72% | 1% | 10% | 0% | 16% | 6% | 94% | 0% | 17.01 |
| selection | 26.1 | 13.3 | 17.7 | 22.5 | 59% | 1% | 18% | 0% | 22% | 0% | 97% | 3% | 6.05 |
| matrix | 15.9 | 8.0 | 10.4 | 13.4 | 46% | 0% | 32% | 0% | 22% | 3% | 52% | 45% | 9.08 |
| moves | 15.4 | 5.2 | 11.4 | 13.6 | 19% | 0% | 34% | 0% | 47% | 4% | 25% | 71% | 11.07 |
| indexing | 6.1 | 1.6 | 2.4 | 3.5 | 70% | 0% | 2% | 0% | 28% | 2% | 94% | 4% | 0.01 |
| ranking | 4.0 | 1.9 | 2.9 | 3.1 | 63% | 1% | 5% | 0% | 32% | 2% | 89% | 9% | 0.04 |
| reference | 3.8 | 3.7 | 4.5 | 6.3 | 83% | 0% | 0% | 0% | 17% | 0% | 100% | 0% | 0.00 |
| other | 2.7 | 0.2 | 0.4 | 0.6 | 19% | 5% | 33% | 0% | 43% | 0% | 18% | 82% | 0.00 |
| all | 228.3 | 153.2 | 208.0 | 248.1 | 64% | 1% | 10% | 1% | 24% | 2% | 83% | 15% | 101.34 |

One slow machine was last in 53% of the phases.

## The cutoff job, first run

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 99.9 | 87.4 | 107.9 | 121.2 | 78% | 1% | 3% | 0% | 18% | 38% | 60% | 2% | 8.65 |
| replies | 47.3 | 3.0 | 4.3 | 6.2 | 43% | 0% | 30% | 0% | 27% | 0% | 22% | 78% | 0.00 |
| sweep | 17.2 | 16.5 | 21.5 | 23.5 | 79% | 0% | 0% | 0% | 21% | 25% | 75% | 0% | 0.00 |
| move | 15.5 | 7.0 | 10.0 | 12.8 | 48% | 1% | 23% | 0% | 27% | 8% | 23% | 69% | 10.29 |
| scan | 9.5 | 8.9 | 12.7 | 15.6 | 73% | 0% | 0% | 0% | 27% | 4% | 96% | 0% | 0.00 |
| requests | 9.1 | 8.3 | 12.6 | 14.7 | 66% | 4% | 0% | 0% | 29% | 0% | 94% | 6% | 36.17 |
| totals | 7.5 | 0.1 | 0.2 | 0.5 | 3% | 7% | 37% | 0% | 53% | 0% | 1% | 99% | 0.00 |
| index | 6.7 | 6.9 | 8.4 | 9.4 | 78% | 0% | 0% | 0% | 22% | 32% | 68% | 0% | 0.00 |
| other | 6.0 | 2.3 | 2.8 | 6.1 | 81% | 1% | 5% | 0% | 14% | 0% | 89% | 11% | 0.06 |
| save | 3.3 | 3.1 | 4.6 | 5.2 | 0% | 0% | 0% | 71% | 29% | 0% | 0% | 100% | 0.00 |
| map | 2.1 | 0.4 | 0.6 | 1.1 | 65% | 1% | 4% | 0% | 31% | 0% | 95% | 5% | 0.00 |
| all | 224.0 | 143.9 | 185.8 | 216.3 | 73% | 1% | 4% | 2% | 21% | 22% | 63% | 14% | 55.17 |

The map's imbalance grew to between 1.26 and 1.48, and each of three moves cost 9 to 16 s with the rebuilt entries. Two fast machines were evicted as rank 0 while
the operator was small. Busy times now count only once it grows by under a fifth in a step.

## The cutoff job, with uniform labels

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 86.5 | 79.8 | 90.6 | 102.0 | 81% | 1% | 6% | 0% | 12% | 19% | 77% | 4% | 16.90 |
| replies | 38.5 | 4.7 | 6.4 | 8.1 | 42% | 0% | 34% | 0% | 24% | 0% | 22% | 78% | 0.00 |
| requests | 12.7 | 12.0 | 16.2 | 20.6 | 74% | 3% | 0% | 0% | 23% | 0% | 94% | 6% | 65.65 |
| sweep | 10.9 | 10.7 | 13.6 | 14.5 | 79% | 0% | 0% | 0% | 21% | 25% | 75% | 0% | 0.00 |
| scan | 7.7 | 7.1 | 10.1 | 13.6 | 74% | 0% | 0% | 0% | 26% | 3% | 97% | 0% | 0.00 |
| totals | 4.9 | 0.0 | 0.2 | 0.3 | 6% | 6% | 26% | 0% | 61% | 0% | 2% | 98% | 0.00 |
| other | 4.8 | 2.4 | 2.6 | 4.0 | 85% | 1% | 6% | 0% | 9% | 0% | 64% | 36% | 0.17 |
| move | 4.1 | 1.0 | 2.0 | 2.9 | 37% | 1% | 20% | 0% | 42% | 0% | 18% | 82% | 1.81 |
| index | 2.4 | 2.4 | 3.0 | 3.2 | 81% | 0% | 0% | 0% | 19% | 50% | 50% | 0% | 0.00 |
| save | 2.4 | 2.2 | 3.0 | 3.6 | 0% | 0% | 0% | 78% | 22% | 0% | 0% | 100% | 0.00 |
| all | 176.2 | 122.5 | 147.8 | 174.2 | 75% | 1% | 6% | 2% | 16% | 11% | 73% | 15% | 84.54 |

Most of the wall time of "replies" is the wait for the slowest product. Two moves by speed cost 11 s, and the second gained nothing that I can see.

## What stands in the way

- **Machines are busy, with twice the work.** A machine spends 741 processor seconds on the cutoff job, and a single one about 370 on as many
  entries. With budgets it is 935 against about 400. For cutoffs the cause is counted: there are 0.35 to 0.49 ghosts for each entry instead of 0.21,
  and a ghost costs as much as four entries. For budgets, evaluation takes twice its time on one machine, mostly because [a larger budget has longer strings](term-order.md).
- **The tail is a slower machine,** by 71 to 83%, and it is another one from step to step. Shares follow only lasting differences. Repeating or stealing
  a slow machine's tasks needs its terms, so only the budget's evaluations move.
- **Processors idle within a machine.** The median machine is busy for 122 s and uses 93 s of each core. The tunnel takes some of the rest.
- The network is not the limit: sending and transit are 7 to 12% of the time up to the 90%.
