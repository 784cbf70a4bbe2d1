# One cost model and one plan

Problem: at real size, 0.2.0 left 11 of a night's 300 jobs unfinished after 900 s on 64 x 8 cores, with the workers 39%
busy. It resized runs 298 times, one of them 24 times, and spread runs shared machines. Its forecasts came from the first
steps of a run, and separate rules spread, gathered and moved runs against each other.

## Design

Each pass computes the horizon by bisection: the least time for which the area of all runs fits the cluster, where a run
takes the fewest workers that end it by then. Requests follow from the horizon, quotas from the critical fraction and
fair share, and resizes from comparing predicted times. The memory order and the preemption rules are kept, since
deadlock freedom and the documented waits rest on them.

The horizon is not raised to the time of the slowest run. If it were, one serial run would make every other large run
content with few workers on an idle cluster.

The scheduler has 32 named constants instead of 52, but 2,268 lines instead of 1,815. About 130 of them are identical runs,
and about 150 came from `ClusterState`, `job_status.cc` and `control_loop.cc`. The aim of a smaller scheduler is missed.

## Trials

The night at scale 0.06 on 8 machines of 8 cores (3 ms round trip, about 1.3 Gbit/s), one run each:

| Version | Engine | Time | Workers busy | Resizes | Suspensions |
|---|---|---|---|---|---|
| Overhead fixed at 0.3 per doubling; pilots of at least 30 ms | without orbits | 5 jobs left after 300 s | 69% | 34 | 45 |
| Overhead 0.7, calibrated for each run; pilots to 20,000 terms | with orbits | 134 s | 71% | 86 | 57 |

The engine changed between the two, so the rows do not show what the scheduler's changes gain.

- **Pilots that stop by time alone fail.** At coarse cutoffs the operator barely grows, so the forecast was small, and 1% of
  it was already spent. Forecast over true work was 0.002 for a quench, 0.015 for a periodic quench, 0.03 with disorder,
  0.13 for OpenQASM and 0.5 for Floquet. With pilots of at least 20,000 stored terms it was 0.47 to 0.85. The fit then moved to
  the last two pilots and the size to 40,000; that was not measured apart.
- **One correction factor for a run feeds on itself.** A spread run that was slow looked like a run with more work, which
  made it more critical. Computation and the overhead of spreading now have separate factors.
- **Spreading cost far more than guessed.** Seconds on 1, 2 and 4 of those machines, with the first orbit engine:

  | Job | Stored terms | 1 | 2 | 4 | Branches that cross on 2 and 4 |
  |---|---|---|---|---|---|
  | Quench | 4.5e7 | 29 | 96 | 80 | 64%, 85% |
  | Periodic quench | 3.2e7 | 18 | 41 | 39 | 27%, 60% |
  | Floquet | 5.9e7 | 9.7 | 14.5 | 12.2 | 6%, 9% |

  That is 2 to 5.6 times the work for each doubling, so no constant suits both this network and a fast one. The prior is 0.5,
  because at 0.7 a cluster of two workers never spreads, and so never measures.
- **A suspended run keeps its thread until its step ends**, which took over a minute for Floquet circuits. Counting the thread
  as free overloaded the workers of spread runs.

The simulated night of `PlanTest`, as time over work per thread, with spreading and moves free. Each row adds to the last:

| Change | Ratio |
|---|---|
| Prior 0.3, critical threads to the longest run first | below 1.3 |
| Prior 0.5 | 1.87: the first run took all critical threads, and the others were too large to move later |
| Critical threads in equal parts | 2.33: three resizes went in the first 10 s, and a run stayed on two workers of an idle cluster |
| Each resize waits longer and must gain more; the fourth is free if there is a forecast | 1.58 |
| Moves are as cheap as the measured overhead suggests | below 1.3 |

At real size on 64 x 8 cores, with the third row's scheduler, 299 of 300 jobs were done after 900 s, against 289 with 0.2.0
(past-measurements.md). That is far from the aim of 8x, and the cores were 28% busy. The trace shows:

- The last job, a periodic quench, ran out of memory on one machine and then stayed on two, where it was slower than on one.
  Its operator was by then too large for a move to pay.
- 17 runs ran out of memory within a step, mostly Floquet circuits and gradients. Some had been gathered or restarted on
  fewer workers than their forecast needed. That is now excluded, but has been tested only in the simulator.
- Runs start before their forecasts, and 310 were then moved or suspended to clear the workers of larger ones. A large Floquet
  run that was suspended after 3 s finished its step on one thread, and restarted only after 187 s. Holding new runs until
  their pilots end, and discarding a young run instead of saving it, are untried.

## Not done

- The simulator calls `finish_job` itself. `job_tasks`, `Leader`, `WorkerSession` and `StepLoop` are modelled, not run.
- Forecast memory steers placement but is not reserved. Runs whose operator grows tenfold in one step can therefore still
  run out of memory beside each other, and restart.
- The pilots use `job/extrapolation.h` as `estimate` does, but have a loop of their own, because they need each step's work.
