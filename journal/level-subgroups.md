# Small levels on few workers

## Problem

Each level of an `accuracy` job ran on all members. On 16 machines the main job with `max_terms` 1.6e8 spent 7 of its 17 minutes
before its last level, and on 44 machines with 5e8 terms 14 of 24. A budget step had 62 message phases, and an empty phase
takes 6 ms on 16 machines. So even a budget of 625 terms took about 30 s, and each cutoff planned a map.

## Options

| Option | Outcome |
|---|---|
| **The first ranks run a small level, and the others get its progress and result after each step** | Chosen. All members keep equal scheduler states, and the leader sees one attempt. A save has the terms of those ranks |
| Every member computes a small level alone | Not built. It needs no message, but the slowest machine sets the time, and workers on one machine compete |
| The leader resizes the attempt at each level | Not built. A run has four resizes, and each waits for the leader and for new connections |
| Zero shares in the present group | Not built. The idle members would still take part in every phase |
| Skip levels | Not built. The bars need the last three, and all others are 1/48 of the computation. They also stop a job that meets its tolerance early |
| Levels side by side | Not built. A level's end depends on the coarser results, and a checkpoint would hold several operators. It could hide the third-last level, about a tenth of the job |

## The size of a subgroup

The computation of a step falls with 1/k on k workers, and its phases take about 40 k x 0.4 ms. With 1 us for each term and thread,
and a spreading overhead of 2 to 4, the best k is near sqrt(terms / threads / 1e4). For machines of 8 threads that is 1, 5, 11 and 22
for 6.4e5, 2.56e6, 1e7 and 4e7 terms. **The constant comes from this model, not from runs on separate machines.**

A cutoff's size is unknown, so it starts on rank 0 unless the previous one had a quarter of the limit, and all workers take over above
250,000 terms for each thread. If one step exceeds that worker's memory, all workers repeat the level. Without that, the job would be
refused although the cluster holds it.

Any resize, restore or change of shares continues the level on all workers. That needs no further case in those protocols, and costs at
most one slow level. Steps of a subgroup calibrate neither the scheduler's costs nor the shares: its members would look like stragglers.

## Measurement

12x12 Hubbard, 80 steps, tolerance 0.01, `max_terms` 1.6e5, on 16 local workers with TLS that share 3 cores; single runs with equal `points`.

| | Seconds | Processor seconds of the workers |
|---|---|---|
| All levels on all workers | 34.2 | 82.8 |
| Subgroups | 10.7 | 21.5 |

A level on one worker sends 15 messages in a step, besides the members' agreement. The kernel of the test machine has no `netem`, so
no latency was added.

## On 64 machines

Those sizes were too large. In one run on 64 virtual machines of 8 cores:

| Level | Members | Seconds | Seconds for each member, beyond the computation at 12 us for each term on one machine |
|---|---|---|---|
| Budget 2.56e6 | 5 | 35 | 5.8 |
| 1e7 | 11 | 76 | 5.9 |
| 4e7 | 22 | 195 | 7.9 |
| 1.6e8 | 64 | 313 | 4.4 |
| Cutoffs of 3e6 and 1.1e7 stored terms | 64 | 94 and 112 | |

The members' speeds differed up to eightfold, and another one was slowest in each step. With 5 s for each member, the best k is the root of terms / threads / 5e4.
The constant is now 4e4, so each budget has the members that the next smaller one had.

A spread step of a cutoff took 1.5 to 2.2 s from 3e5 terms on, or about 25 ms for each member. One thread applies a step to 125,000 terms in that time. A cutoff
now stays on one worker up to half of that for each thread and member, as far as its memory allows. **Neither size has been run on separate machines.**

Replaying the products' rates of that run, the slowest machine takes 4.9 times the median with equal shares, 4.0 with shares by the root of the rate, and 4.6 with shares by the rate.

## Why the scheduler took 44 of 64 machines

A run gets the fewest workers that end it within the makespan. That has a margin of 1.3 on the overhead of spreading, to leave workers
to other runs, while a run's own margin falls to 0.84 on 44 workers. So a lone run got 0.84 / 1.3 of a large cluster. A run with 95% of
all work now gets every worker that shortens it.
