# The main job on 16 machines: 0.7.0 against 0.8.0

## Questions for separate machines

Eight local workers now take 1.17 times as long as `run`. One machine has no network, no unequal speeds and a sixth of the terms, so it leaves these open.
Sixteen machines of 8 cores are the size of the target.

1. How long do `hubbard` at 9.2e-7 and the budget of 1.6e8 terms take with both releases on the same machines, over their limits, and where does the time go?
2. Do the overlap of a stage's messages and the number of its waves gain anything with real latencies? Local workers show no gain.
3. Do shares that follow measured speeds settle there, and are the `points` of 16 machines those of other maps and runs?

## Results

| With TLS and default saves | 0.7.0 | 0.8.0 | Target |
|---|---|---|---|
| `hubbard` at 9.2e-7 on 16 x 8 cores, seconds | 58.0, 64.3 | 22.2, 22.4, 23.3, 24.7 | |
| The same over the limit of 6.9 s | 8.9 | **3.3: missed** | 3 |
| The same over 9.1 s, the limit of 0.7.0's `run` | 6.7 | 2.5 | |
| Idle share of the cores | 46%, 47% | **42 to 48%: missed** | 25% |
| Budget of 1.6e8 terms, seconds | 135 | 118, 127 | |
| 1e7 terms on one machine, median and range of 16 | 46.8 (38-58) | 43.8 (33-52) | |
| Weak-scaling efficiency, by entries; by terms | 31%; 35% | **32%; 36%: missed** | 45% |
| 8 local workers over the faster `run`, 1e9 terms | 2.49 | **1.21: met** | 1.3 |

The machines are virtual, with 8 AMD EPYC cores (AVX-512) each. Their speeds differed 1.6-fold, and their network is a software tunnel on their own cores. This set was
faster and steadier than that of [the earlier breakdown](time-breakdown.md), so the earlier efficiency of 22% is not comparable. The releases did not alternate run by run: an earlier
build of 0.8.0 ran before 0.7.0, and commit 0347a18e after it. The local row was met before the machines were borrowed, for 73 core-hours.

**The limits.** Each machine ran `hubbard` at 3.7e-6 alone, which has a sixteenth of the terms. The 16 rates sum to 2.51e9 entries a second under the layer rule of 0.8.0, and the job has 1.72e10. Single gates
give 1.67e9 pairs a second for 1.52e10, in both releases. A faster kernel thus lowered the limit too. The links need 2.8 s for 11 GB at 250 MB/s. The budget's 7.6e10 entries need 38.5 s, so it takes 3.2 times its limit.

**Bits.** All 20 runs under the layer rule had one hash of `points`, that of 0.7.0 with `"rule": "layers"`. One of them lost a worker, restored layer 300 and took 47 s. All four budget runs had one hash too.
[Differential tests](speed-0.8-checks.md) and [fault tests](speed-0.8-faults.md) cover smaller jobs.

Without `resources.workers` the job took 29.2 s. It stays on one worker until its forecast arrives, spends 1.7 s on spreading, and saves once. With a tolerance of 0.01 and `max_terms` 1.6e8, the
quench took 214 s, and trusted 55 steps.

## Where the time goes

The columns are those of [the earlier breakdown](time-breakdown.md#method). Each table is one run, without its shortest phases.

### The cutoff job before

Single gates log no phases. Their steps took 55.9 s of the 58.0. Summed over the steps, half of the machines were busy for at most 23.0 s, 90% for 34.9 s, and the last for 40.6 s. The run's own
threads had 43% of the core time, the host took 4%, and 46% was idle. With `"rule": "layers"`, 0.7.0 took 47.8 s, and one machine was last for 70% of the tail:

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 20.6 | 11.0 | 13.9 | 21.8 | 70% | 2% | 8% | 0% | 20% | 16% | 81% | 3% | 2.34 |
| replies | 8.1 | 1.2 | 1.8 | 2.1 | 26% | 0% | 43% | 0% | 31% | 0% | 13% | 87% | 0.00 |
| map | 3.1 | 0.0 | 0.1 | 3.0 | 32% | 1% | 5% | 0% | 62% | 0% | 99% | 1% | 0.00 |
| other | 2.9 | 0.3 | 0.5 | 0.8 | 42% | 2% | 16% | 0% | 39% | 0% | 45% | 55% | 0.00 |
| totals | 2.8 | 0.0 | 0.1 | 0.2 | 3% | 7% | 28% | 0% | 61% | 0% | 3% | 97% | 0.00 |
| sweep | 2.7 | 2.6 | 3.4 | 4.5 | 76% | 0% | 0% | 0% | 24% | 23% | 77% | 0% | 0.00 |
| move | 1.7 | 0.4 | 0.9 | 1.2 | 23% | 1% | 25% | 0% | 51% | 3% | 3% | 94% | 2.30 |
| scan | 1.7 | 1.6 | 2.1 | 4.0 | 77% | 0% | 0% | 0% | 23% | 9% | 91% | 0% | 0.00 |
| requests | 1.6 | 1.4 | 2.0 | 4.0 | 59% | 14% | 0% | 0% | 27% | 0% | 91% | 9% | 6.96 |
| save | 0.7 | 0.6 | 0.8 | 2.2 | 0% | 0% | 0% | 76% | 24% | 0% | 0% | 100% | 0.00 |
| index | 0.7 | 0.7 | 0.8 | 1.0 | 82% | 0% | 0% | 0% | 18% | 36% | 64% | 0% | 0.00 |
| all | 46.6 | 19.7 | 26.5 | 45.0 | 63% | 2% | 8% | 2% | 24% | 10% | 73% | 17% | 11.60 |

### The cutoff job after, 23.3 s

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 11.0 | 7.6 | 9.3 | 10.0 | 71% | 4% | 8% | 0% | 17% | 16% | 65% | 20% | 2.32 |
| replies | 3.2 | 0.9 | 1.7 | 2.1 | 35% | 0% | 25% | 0% | 39% | 0% | 42% | 58% | 0.00 |
| scan | 1.7 | 1.6 | 2.1 | 2.4 | 78% | 0% | 0% | 0% | 22% | 11% | 89% | 0% | 0.00 |
| move | 1.5 | 0.6 | 1.1 | 1.5 | 25% | 1% | 35% | 0% | 39% | 2% | 8% | 90% | 1.69 |
| requests | 1.3 | 1.2 | 1.7 | 1.9 | 59% | 16% | 0% | 0% | 25% | 0% | 79% | 21% | 6.85 |
| sweep | 0.9 | 0.9 | 1.1 | 1.2 | 80% | 0% | 0% | 0% | 20% | 25% | 75% | 0% | 0.00 |
| map | 0.8 | 0.5 | 0.6 | 0.7 | 76% | 1% | 7% | 0% | 17% | 0% | 68% | 32% | 0.01 |
| totals | 0.8 | 0.1 | 0.2 | 0.3 | 2% | 10% | 34% | 0% | 54% | 0% | 1% | 99% | 0.02 |
| other | 0.8 | 0.2 | 0.3 | 0.4 | 58% | 2% | 9% | 0% | 31% | 0% | 26% | 74% | 0.00 |
| index | 0.6 | 0.6 | 1.0 | 1.0 | 58% | 0% | 0% | 0% | 42% | 72% | 28% | 0% | 0.00 |
| all | 22.6 | 14.2 | 19.2 | 21.7 | 64% | 3% | 9% | 0% | 24% | 12% | 54% | 35% | 10.89 |

### The budget before, 135 s

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| evaluation | 28.6 | 23.3 | 26.3 | 27.7 | 81% | 0% | 8% | 0% | 11% | 3% | 65% | 32% | 14.15 |
| products | 26.2 | 22.5 | 27.8 | 29.9 | 71% | 3% | 8% | 0% | 18% | 5% | 90% | 5% | 38.60 |
| early evaluation | 22.0 | 21.4 | 29.7 | 33.6 | 73% | 0% | 0% | 0% | 27% | 0% | 100% | 0% | 0.00 |
| selection | 17.5 | 9.9 | 13.0 | 15.0 | 66% | 2% | 10% | 0% | 22% | 10% | 82% | 9% | 5.51 |
| linking | 15.2 | 14.3 | 17.7 | 19.1 | 80% | 2% | 1% | 0% | 17% | 5% | 93% | 2% | 16.26 |
| moves | 7.5 | 2.5 | 5.3 | 6.1 | 20% | 0% | 34% | 0% | 45% | 0% | 7% | 93% | 5.67 |
| indexing | 4.7 | 1.6 | 2.1 | 2.5 | 78% | 0% | 1% | 0% | 20% | 6% | 86% | 9% | 0.01 |
| matrix | 4.3 | 3.7 | 4.8 | 5.1 | 70% | 1% | 7% | 0% | 22% | 3% | 45% | 52% | 8.07 |
| ranking | 2.9 | 1.8 | 2.4 | 2.6 | 76% | 1% | 2% | 0% | 21% | 0% | 96% | 4% | 0.04 |
| reference | 2.5 | 2.2 | 3.6 | 4.7 | 67% | 0% | 0% | 0% | 33% | 0% | 100% | 0% | 0.00 |
| all | 134.9 | 105.0 | 135.5 | 149.6 | 72% | 1% | 6% | 1% | 21% | 3% | 81% | 16% | 88.31 |

### The budget after, 118 s

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 34.2 | 24.7 | 30.8 | 35.2 | 63% | 2% | 16% | 0% | 18% | 6% | 93% | 1% | 39.54 |
| early evaluation | 20.1 | 19.4 | 27.9 | 33.8 | 71% | 0% | 0% | 0% | 29% | 0% | 100% | 0% | 0.00 |
| evaluation | 18.0 | 14.7 | 16.8 | 17.7 | 75% | 1% | 13% | 0% | 11% | 5% | 15% | 79% | 12.50 |
| selection | 13.9 | 8.4 | 11.1 | 12.1 | 66% | 2% | 11% | 0% | 22% | 25% | 75% | 0% | 5.47 |
| linking | 13.2 | 11.7 | 15.3 | 16.4 | 75% | 2% | 2% | 0% | 21% | 10% | 90% | 0% | 15.44 |
| matrix | 4.0 | 3.2 | 4.1 | 4.5 | 74% | 1% | 5% | 0% | 20% | 14% | 84% | 2% | 2.06 |
| indexing | 3.4 | 1.7 | 2.4 | 2.9 | 74% | 0% | 1% | 0% | 24% | 6% | 92% | 3% | 0.01 |
| reference | 2.5 | 2.6 | 2.9 | 3.0 | 88% | 0% | 0% | 0% | 12% | 0% | 100% | 0% | 0.00 |
| ranking | 2.2 | 1.8 | 2.4 | 2.9 | 77% | 1% | 1% | 0% | 21% | 16% | 83% | 1% | 0.04 |
| moves | 1.6 | 1.0 | 2.1 | 3.4 | 42% | 1% | 10% | 0% | 46% | 11% | 22% | 67% | 4.24 |
| all | 117.5 | 91.5 | 119.0 | 138.2 | 69% | 1% | 8% | 1% | 21% | 6% | 83% | 11% | 79.34 |

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| [The layer rule as the default](default-rule.md), with the code of 0.7.0 | seconds on 8 local workers; on 16 machines | 23.0; 58 and 64 | 15.7; 48 |
| [Its kernel](layer-kernel.md) | processor seconds of `run` at 6e-6 | 34.3 | 22.7 |
| [Moves of slices, and planning on all workers](slice-moves.md) | seconds in `map` on 16 machines; largest work over the mean | 3.1; 1.25 | 0.8; 1.15 |
| The same and [sums in one hop](transport-latency.md) | seconds in `totals` and `other` | 5.7 | 1.6 |
| A stage's messages overlap its tasks | seconds on 16 machines, three runs each | 25.9 (25.4-27.7) | 23.3 (22.4-24.7) |
| Four waves instead of two | the same | 25.3 (23.8-25.8) | 23.3 (22.4-24.7) |
| The measured time of a move delays the next | seconds in `map` and `move`, two and three runs | 4.7, 4.8 | 2.0 to 2.8 |
| A sweep starts with the newest blocks, in small tasks | seconds in `sweep` | 1.8 | 0.9 |
| The scan skips blocks without a source, and prefetches | its share of `run`, one profile each | 8.2% | 7.5% |
| [Budgets: messages and lookups](budget-matrix-speed.md), [stolen evaluations](evaluation-stealing.md) | seconds in `moves`; in `evaluation` | 7.5; 28.6 | 1.6; 18.0 |

The variants of the overlap and the waves were switches of one build, whose runs did not alternate; host noise is of the same size. The costs of the moves and the sweep were seen in the
tables of an earlier build, which took 24.9 to 29.6 s in five runs.

**The overlap gained nothing locally:** 16.9 s (16.4-17.4) against 15.7 (15.4-15.8) on 8 workers, where uneven work still decided. On the earlier build it was lost among the moves, with 25.8 to 33.5 s without it.
I kept it for the third measurement. **Wrong guess:** that moves cost a third of a period, as they do locally. Through one donor's link they cost two or three, and some ran five periods before the end.

Not built: a bitmap of large values instead of the scan, whose plain reading is only 3% of a run, and an entropy code for the operands.

## One machine

These are medians and ranges of three alternating runs on 32 idle AMD EPYC cores (AVX2), of 0.7.0 and commit 33b91dc4. Each is `run` with default settings, unless stated.

| Job | Seconds, 0.7.0 | 0.8.0 | Peak MB, 0.7.0 | 0.8.0 |
|---|---|---|---|---|
| `hubbard` at 2.3e-6 | 9.6 (9.6-10.6) | 8.3 (8.1-9.5) | 8,280 | 5,910 |
| The same on 8 workers of 4 threads | 23.9 (21.5-27.0) | 10.1 (10.0-11.2) | 9,150 | 5,250 |
| `quench` at 2.7e-6 | 14.4 (14.0-14.5) | 12.0 (11.8-13.3) | 11,680 | 8,770 |
| `hubbard` | 0.72 (0.70-0.73) | 0.72 (0.68-0.87) | 557 | 555 |
| `hubbard_converged` | 0.47 (0.46-0.47) | 0.46 (0.43-0.67) | 757 | 558 |
| `hubbard_periodic` | 0.61 (0.59-0.62) | 0.61 (0.55-0.95) | 612 | 613 |
| `hubbard_flux` | 0.92 (0.91-0.93) | 1.01 (0.86-1.25) | 855 | 860 |
| `periodic` | 2.59 (2.53-2.75) | 2.66 (2.55-3.13) | 3,000 | 3,010 |
| `disordered` | 2.86 (2.72-3.10) | 2.87 (2.70-3.06) | 3,000 | 2,980 |
| `heisenberg` | 0.20 (0.19-0.21) | 0.20 (0.19-0.20) | 419 | 421 |
| `ansatz` | 1.02 (0.96-1.06) | 1.04 (0.94-1.05) | 1,040 | 1,040 |
| `examples/hubbard_80_steps.json` | 9.3 (9.3-10.8) | 9.6 (9.1-10.1) | 296 | 297 |
| `examples/hubbard.json` | 2.17 (2.12-2.40) | 2.26 (2.24-2.31) | 88 | 87 |
| The night at scale 0.003, seed 11, on 8 workers | 11.4 (10.8-12.0) | 11.9 (11.0-12.2) | | |

The first round of 0.8.0 waited twice as long for its host's processors as any other, and has most of the maxima. The night at full size was not run.

On one machine, the 12x12 quench with a tolerance of 0.01 gains nothing: 33.6 s (33.6-36.2) before and 33.6 s (33.2-33.8) after, with equal `points`. A sixth of its processor time is in the system, which I did not examine.

## What stands in the way

- **Each stage still waits twice for the slowest machine.** Half of the machines finish their parts in 14.2 s and the last in 21.7, and 54% of that tail is a slower machine, which changes from stage to stage.
  The waiting machines have no other work: the next stage needs the replies, and stealing a task needs its terms. That is the idle share.
- **The network is 35% of the tail.** A period of 1e7 terms takes 0.1 to 0.2 s for its 13 message hops, and 9% of the time up to the 90% is transit.
- **Spreading takes 1.6 times the processor time.** A machine spends 91 s, 11 of them in the kernel and the tunnel, against 55 s of its cores at the limit.
- **A budget has the same tail and more work.** A machine spends 600 processor seconds, which allow at most 58% without any wait. Its 39 GB of operands alone take 10 s of each link. Products wait longer than before,
  and the selection's waits have no idle work. The next steps are to send operands while later blocks are multiplied, and to let the selection's rounds run ahead.
- **Quenches with larger steps gain nothing by default.** `periodic` and `disordered` keep single gates, since the layer rule misses the limit on errors there.
