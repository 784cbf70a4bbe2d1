# The night batch

The figures and the method are in past-measurements.md. This file has what was tried on the way.

## Design of the benchmark

- Job sizes come from power laws fitted to single runs (80 Hubbard steps: 200 core-seconds at cutoff 1e-5, and
  cutoff^-2). The aim was 1,000 core-seconds with 70% in ten jobs; three machines measured 756, 857 and 1,072-1,114,
  with 66-72%.
- The clients are `paulimesh submit` processes and not a Python client, so that the figure includes what users run.
- monoprop has no scheduler. Writing one for it would have measured ours, so it is credited with perfect packing. With
  the jobs dealt to the 8 machines in turn, the fullest had 378 s of work against the mean of 215 s. Only 4 threads for
  the large jobs were measured. One thread might use fewer core-seconds, but the largest job alone would then take
  far longer than the batch.

## One machine, before forecasts

| Commit | Workers x threads | Batch seconds | Bound | Processor seconds of the host |
|---|---|---|---|---|
| c1a3ec7 | 1 x 32 | 63.7, 56.3, 56.3 | 33.5 | 1864, 1680, 1680 |
| c1a3ec7 | 4 x 8 | 57.6, 49.8, 49.7 | 33.5 | 1557, 1470, 1372 |
| 0acd1d8 | 1 x 32 | 49.3 | 34.8 | 1406 |
| 0acd1d8 | 4 x 8 | 62.0 (the host withheld about 100 processor-seconds in this run and the next) | 34.8 | |
| 0acd1d8 | 1 x 32, first-in-first-out | 98.2 | 34.8 | 1969 |

The first guess was idle cores. It was wrong: one process was busy throughout, and needed 32 s for the small jobs where
four processes needed 20 s. A profile of one worker with 16 threads had 4.5% of its samples under `malloc_trim`, which ran
after each of the 4,177 runs, and 6% in TLB shootdowns. 0acd1d8 trims only after large attempts. The commits between the
two rows change the engine too, so the gain of that change by itself is not isolated.

A second pair of runs at 0acd1d8, without and with faults, did not end within 150 s, and its output was lost. The same
command then hung on another machine, which is the first defect in promise-audit.md.

Two guesses were left untried: that a heavy user's large jobs start too late, and that 40 runs on 32 threads make runs
with several threads wait at barriers. The first was right. The larger cause was a lock in the kernel (see below).

## Eight machines, before forecasts

73.7 s at 3717400; 75.8, 52.2 and 83.9 s at 1ce4607, alternating with 70.2, 79.6 and 67.8 s with faults. In the first run
the queue was empty after 15 s, and eight of the ten large jobs had ended after 50 s. The other two:

- The run of 20 steps and 1.1e8 terms never left its machine, and ended at 73.6 s. Its steps grow geometrically, while
  `get_remaining_seconds` assumes that they stay equal, so a move probably never looked worth its cost.
- The largest run of 80 steps spread over several machines, sent 1.1 GB, and ended at 73.0 s.

## Forecasts

The two largest jobs each need a whole 4-core machine for as long as the cluster needs for everything. So the scheduler
has to know them in the first second, while they wait behind 50 others of their user.

| Option | Result |
|---|---|
| Rank jobs by steps, gates and a power of the cutoff | Not built. Work goes as cutoff^-2 for 80 Hubbard steps, ^-1 for 20 and ^-0.8 for the ansatz, so with either exponent small jobs of one kind outrank the largest of another |
| `paulimesh estimate` for every job | Not built. Its pilots need 30,000 terms and 0.5 s, and the median job is smaller than that |
| Start every job and hold it in memory after 20 ms | Not built. It wastes nothing, but ties each job to a worker before its size is known, and puts 300 attempts in the heartbeats |
| Run 20 ms of the job itself and discard it | Chosen. One extrapolation serves pilots and running jobs |

Branches plus 0.3 swept terms, at 100 ns, gave 98 and 113 s for the two jobs that take 108 s, and were within 2x for the
other 24 jobs traced. The operators that stop growing do so at 0.4% to 4% of norm^2 / cutoff^2.

The model was fitted on 17 jobs of seed 0 and nine other workloads, with the logit of the term count linear in step^p.
The root mean square of the natural log error of the remaining work is 0.94 for the chosen values (p = 0.5, saturation at
0.6%, slope from 0.7 of the position, saturated work ratio 0.2). The best of 160 settings had 0.79, but overestimated the
80-step quenches 2.5-fold; the chosen one has them within 25%, so it favors the lab's main job. With p = 0.33 the 20-step
job was up to 4x too low instead of 2x. The worst cases are `heisenberg` (three steps; 70x too low after the first),
`hubbard_chain` (8x too low) and `weight_limit` (6x too high).

## Eight machines, with forecasts

Seed 0, one run each unless a range is given. The engine's kernels are those of ceb99fb, and the bound is 26.8 s.

| Change | Batch seconds | What ended last |
|---|---|---|
| ceb99fb | 67.3 | The largest quench, started at 5.8 s and spread late |
| Pilots; critical runs take half of the threads; placement by backlog | 43.1, and one run over 52 | All but one job had ended at 28.8 s. The ansatz's memory estimate assumed another 8-fold growth before its backward pass, so it was moved and then spread |
| Growth estimate capped by the forecast; move cost by bytes; long runs first within a user; address space reused | 34.8 | The largest quench, on the leader's machine |
| The same with 70% of the threads for critical runs | 31.8 | The median job ended at 17.8 s instead of 14.5 s. Not kept |
| The same with 200,000 instead of 2,000,000 terms a thread while the user has runs to start | 38.6 | The ansatz. The other jobs ended at 26.6 s instead of 27.2 s, so the second threshold was removed |
| One thread less on the leader's host; a step that overruns its forecast raises it | 33.8 | The largest quench, again on the leader's machine |
| The same with a critical delay of 0.2 instead of 0.3 | 30.9 | |
| The same with a pace factor of 1.2 instead of 1.5 | 30.4 | 0.25 and 1.25 were kept; both differences are within the noise |
| The same with `--critical-fraction 0` | 41.0 | The two largest jobs. The median user had all results after 3.7 s instead of 5.2-7.0 s |

A faster engine then lowered the bound to 21.6 s, but not the time of the 20-step job, which became the critical path.

| Change | Batch seconds | What ended last |
|---|---|---|
| e692834 | 32.2 | The 20-step job; the others at 26.8 s |
| Steps of at least 0.15 s instead of 0.04 s in a run's span, meant for one large worker | 32.1, and one run stopped at 39 | The ansatz; in the stopped run the 20-step job, on the slowest machine |
| Pilots of at least two steps (77b354b) | 31.8, 29.3, 33.6 | One of the two largest jobs; the ansatz had ended by 27.5 s |

Not tried: a speed test when a worker starts, and restarting a young run on a faster machine instead of moving it. Both
aim at the stopped run.

Without extra runs for every user below the average, the light user waited 6.7 s at the 99th percentile on 8 threads,
behind 40 users who were as new. A job whose pilot shows less than 0.15 s now starts at once.

Spreading gains little on this network. Alone on the cluster, the 20-step job took 38, 35, 30 and 27 s on 1, 2, 4 and 8
machines, and the largest quench 30, 27 and 28 s on 1, 2 and 4. The slowest machine was probably in each of those sets.
Left to the scheduler, they took 20 and 22 s.

## Faults on eight machines

The worker with the most memory holds the 20-step job, about 20 s into its 27 s. The target allows 4.8 s for the loss.

| Attempt | Batch seconds |
|---|---|
| Restart from layer 0 and spread as workers become idle, with the exchange of ceb99fb | 61.7 |
| The same with the pipelined exchange | 52.5; then 52.4, 49.8 and 49.8 at 77b354b |
| `checkpoint.interval_seconds` of 6 in the ten large jobs | 53.4, from layer 85 of 100. The 27 saves and their copies delayed three other large jobs to 40-41 s |

The new leader restarts the run within about 2 s, so the cost is the lost work. The earlier ratio of 0.93 only showed that
another job's tail hid it.

## One machine, with forecasts

With the new scheduler the processors were only 60-80% busy, although more than 32 runs had threads. Samples of the
worker's kernel stacks showed why: with 16 threads, 17 were waiting for `mmap_lock`. `MADV_POPULATE_WRITE` and `munmap`
hold it for reading while they clear or free pages, a small run makes about 40 calls that take it for writing, and one
waiting writer blocks all later readers. This also explains why four worker processes had beaten one.

| Change (16 threads, the small jobs, 6 s, one run each on a shared machine) | Threads waiting | Processor seconds |
|---|---|---|
| None | 17 | not recorded |
| Populate by page faults; `MADV_DONTNEED` before `munmap` | 13 | 77 |
| The same with higher `mmap` and trim thresholds for `malloc` | 15 | 91 |
| Page faults, and address space reused | 2.5 | 118 |

On 32 processors the busy fraction rose to over 90% from the first second, and the batch went from 64.0, 54.6 and 54.2 s
to 50.2, 49.2 and 55.5 s. Those were different hosts, each run had other settings, and long runs first came in between.

The leader spends 10 processor-seconds on the batch, 69% of them on requests and 14% on scheduling. Heartbeats for the
doublings of tiny operators and for the start of short runs were dropped, which made no measurable difference. etcd takes
another 16 s on three machines, about half of it for the light user's jobs by the count of transactions.

| Commit | Workers x threads | Batch seconds | Bound | Processor seconds of the host |
|---|---|---|---|---|
| f4b5e6a | 1 x 32 | 41.0, 46.9, 46.7 | 30.8 | 1213, 1375, 1389 |
| 77b354b | 4 x 8 | 48.0, 46.4, 45.5 | 30.7 | |

So the ratio on one machine did not improve on the 1.42 of a single earlier run: the batch became shorter, and so did the
bound. The processors are now about 90% busy, and the processor seconds remain 1.2 to 1.4 times the references'. The references run
their ten largest jobs on a third of the processors, so a slowdown under full load would explain that, but it was not
measured. At f4b5e6a the user with the most work finished alone, with five runs on 32 threads for the last 6-8 s. The
0.15 s span is meant for that, and was not measured on one worker of 32 threads.

ceaeb6f then ran on one worker of 32 threads: 66.1, 63.8 and 56.3 s against a bound of 33.6 s. First-in-first-out was
stopped after 150 s. The host was oversubscribed (1,192 s of waiting for 5,347 processor-seconds, references included),
so this says nothing about the 0.15 s span. The light user's start had a median of 0.00 s, but a 99th percentile of 2.7,
5.8 and 6.8 s, against 0.05 s with four workers on another host. It was worst in the fastest run, so the host may not be
the cause. The cause was not investigated.

On an idle Zen 5, the same code (fd24913) took 26.7, 25.8 and 25.3 s against a bound of 17.5 s, and first-in-first-out
67.0 s. The light user's start was 0.09, 0.20 and 0.07 s. The long starts therefore need a slow or contended host, but
their mechanism is still unknown.
