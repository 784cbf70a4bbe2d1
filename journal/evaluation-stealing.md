# Work stealing for evaluations, and the limits of their kernel

**Problem.** On [16 machines](time-breakdown.md#its-last-budget-alone), a budget of 1.6e8 terms spent 40 of 229 s in `evaluation`, of which the
median machine worked 28, and 35 s in `early evaluation`. The phase sent 15 GB. The reference took another 4 to 7 s. No bit of `points` may change.

**Method.** Four of 32 virtual Zen 4 cores, at a load of 15 to 90; equal runs differed by up to 20%. Kernel times replay recorded strings of the
12x12 quench against the reference of 1.6e8 terms, with both versions alternating in one process. Only [one run](#on-16-machines) used separate machines.

## What is evaluated

Millions of evaluations at 1e7 terms, from one thread's record:

| Window | Only the value | Of those, later with branches | With branches | Of those, with 10 or more modes |
|---|---|---|---|---|
| 1 | 4.1 | 99% | 0.07 | |
| 2 | 5.2 | 64% | 3.1 | 25% |
| 3 | 0.2 | | 6.5 | 31% |
| 4, 5, 6 | 0 | | 1.5, 0.8, 0.9 | 32% |

So two windows have most of the work. Their waits cannot hide it, while those of the first windows had nothing to do.

## Scheduling

| Before | Now | Why |
|---|---|---|
| Up to four rounds of three phases, planned from estimated costs and speeds | A worker without work steals from a peer, with asynchronous messages | A machine's speed changes within a round. The pass that estimated the costs is gone too |
| Whole blocks of up to 30 ms moved | A block yields batches of 1.5 ms, and the costliest strings move | A byte then moves more work, and the last piece is short |
| A moved term sent its rates and got its values: about 144 bytes | The owner keeps the rates: about 64 bytes | At 36 ns for each byte, a move had cost half of an evaluation |
| Early evaluation in slices of 250 us | It runs until the awaited message has arrived, and polls every 50 us | Each slice ended with a wait for the slowest thread. Batches are now sorted by length too |
| New terms of the first windows waited until they had a value | They are evaluated at once, and sources get their residual in advance | See the table above. Leaves come first, so a short job loses no useful idle work |
| A move of terms sent both halves of a record | Only those that are set | 26 bytes for each moved term of the first windows; not measured alone |

Four worker processes had one core each, and a busy process moved to another of those cores every 0.7 s. The job had 2e6 terms and 40 steps. These
are single runs with equal `points`, in seconds:

| Version | `evaluation` | Its waiting share | Its exchanges | `early evaluation` |
|---|---|---|---|---|
| 0.7.0 | 6.0 | 17% | 49 | 2.2 |
| The first four rows | 5.0 | 8% | 25 | 2.0 |
| All rows, and the kernel below | 4.4 | 12% | 25 | 3.6 |

The first four rows were not timed apart, and the later versions have other changes of the engine too. The whole runs took 33, 30 and 34 s: the other phases varied more than these gained. Without the busy process,
four workers in threads sent 110 instead of 120 MB in the phase, most of which are the ghosts' snapshots. The slowest had 1.01 instead of 1.05 times
the mean processor time.

**A wrong test:** batches that each exceeded the whole backlog were never offered, since their worker took each one before it polled. Real batches have a
fortieth of that cost.

## The kernel

A step of a sum loads four vectors for two products, and Zen 4 loads one vector of 512 bits in a cycle. Sums are a quarter of the time at 8 modes, and
60% at 12. Two sums whose subsequences differ in one position have a common factor in each product, so pairs of sums need six loads instead of eight.
The order of each sum stays.

A loop of prefetches stalled for 30% of the lookups' time. Each vector of searches is now prefetched while the next is computed.

| Time relative to 0.7.0 | Values only | 6 modes | 8 | 10 | 12 |
|---|---|---|---|---|---|
| 0.7.0, AVX-512, in us | 1.6 | 2.5 | 5.5 | 11.7 | 32 |
| Shared factors | 0.95 | 1.02 | 0.98 | 0.91 | 0.87 |
| With prefetches into the second-level cache | 0.96 | 1.01 | 0.97 | 0.92 | 0.85 |
| **With interleaved prefetches** | 0.89 | 0.99 | 0.93 | 0.87 | 0.84 |
| With both kinds | 0.90 | 1.00 | 0.93 | 0.88 | 0.83 |
| 0.7.0, AVX2, in us | 1.4 | 2.7 | 6.1 | 14.4 | 48 |
| **Shared factors and interleaved prefetches, AVX2** | 0.90 | 0.98 | 0.94 | 0.90 | 0.88 |

## The reference

It takes 18 processor seconds at 1.6e8 terms, a third of them in the sums of its equations. Relative to the derivation of the equations, which did not change:

| Change | Those sums |
|---|---|
| Four independent segments of rows at once | 0.80 |
| **Prefetching the operands and the terms** | 0.68 to 0.77; 0.84 at 1e6 terms |
| Both | 0.67 to 0.75 |

That is about 8% of the reference. **It is still not divided among the workers.** Eight cores compute these sums in 0.7 s, while their stages would send
each worker over 500 MB, or 2.5 s. The tables' hop sums take 0.4 s to compute, and about twice that to send. Only workers on one host would gain.

## The levels before the last

The sampled check took 0.8 processor seconds in the first 240 s of the 12x12 job with a tolerance of 0.01 and `max_terms` 1.6e8, on four threads. So its single
thread does not matter there, and after the first cutoffs all levels were budgets.

| Option | Estimate for 16 machines, of 318 s |
|---|---|
| Idle members compute later budgets alone, and the history replays them | 8 s. One machine needs as long for 1e7 terms as the subgroups for all levels up to it |
| Several subgroups side by side | 25 s, but a checkpoint would hold several operators |
| `kBudgetTermsPerSquaredWorker` of 1.5e4 instead of 4e4: 4 and 9 members for 2.56e6 and 1e7 terms, instead of 1 and 5 | 10 s, if a member costs 1.2 s for each level, as the times of 4e7 and 1.6e8 terms suggest. On [64 machines](level-subgroups.md#on-64-machines) it cost 5 s, and then this loses. It needs a run on separate machines |

None is built.

## On 16 machines

One run of 1.6e8 terms had the changes of the scheduling and of the kernel, and those of the engine and the transport too. Its machines were not those of the
earlier run, so no row is the gain of one change.

| Phase | Wall before | Now | Of the median machine before | Now |
|---|---|---|---|---|
| `evaluation` | 40.3 | 19.7 | 28.2 | 17.4 |
| `early evaluation` | 35.0 | 19.3 | 35.5 | 18.0 |
| `reference` | 3.8 | 2.6 | 3.7 | 2.5 |
| All | 228 | 116 | 153 | 92 |

Evaluations sent 12.4 instead of 14.8 GB. Those of windows 3 and 4 took about 5 and 9 s, and each later one 0.6 to 1.4 s.

## What stands in the way

- **The heavy windows.** Their evaluations exceed their waits. Hiding them in later windows would delay the corrections beyond the saves and the decisions of a level.
- **The selection's waits stay empty,** since the new terms are not known yet.
- **The bits.** They fix the order of each sum, and even the index's rare false matches, so the keys must stay. A lookup takes about 6 ns, spread evenly over
  hashing, searching and loading. A dense index of the frequent modes might save a quarter of the kernel, with 32 MB more that miss the caches; it was not built.
- **The ghosts' snapshots and the pass over all terms** cannot move. The pass takes about 170 ns for each term and window.
