# The night batch

The figures and the method are in docs/night-benchmark.md. This file has what was tried on the way.

## Design of the benchmark

- Job sizes come from power laws fitted to single runs (80 Hubbard steps: 200 core-seconds at cutoff 1e-5, and
  cutoff^-2). The aim was 1,000 core-seconds with 70% in ten jobs; three machines measured 756, 857 and 1,072-1,114,
  with 66-72%.
- The clients are `paulimesh submit` processes and not a Python client, so that the figure includes what users run.
- monoprop has no scheduler. Writing one for it would have measured ours, so it is credited with perfect packing. With
  the jobs dealt to the 8 machines in turn, the fullest had 378 s of work against the mean of 215 s. Only 4 threads for
  the large jobs were measured. One thread might use fewer core-seconds, but the largest job alone would then take
  far longer than the batch.

## One machine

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

Not tried, in the order of the expected gain:

1. The last 8-10 s have one to three jobs. A heavy user's large jobs start after 15-30 s, behind that user's small ones.
2. There are 40 runs on 32 threads until the queue is empty, since every user below the average may start an extra run.
   Runs with several threads then wait at barriers for descheduled ones.

## Eight machines

73.7 s at 3717400; 75.8, 52.2 and 83.9 s at 1ce4607, alternating with 70.2, 79.6 and 67.8 s with faults. In the first run
the queue was empty after 15 s, and eight of the ten large jobs had ended after 50 s. The other two:

- The run of 20 steps and 1.1e8 terms never left its machine, and ended at 73.6 s. Its steps grow geometrically, while
  `get_remaining_seconds` assumes that they stay equal, so a move probably never looked worth its cost.
- The largest run of 80 steps spread over several machines, sent 1.1 GB, and ended at 73.0 s.

The remedies to try are a forecast of growth in `get_remaining_seconds`, and giving the runs with the most work left their
threads before the small jobs are done, within fair share.
