# Predicting a job's cost

**Problem.** `estimate` should be within 2x in terms, memory and time for a job with 100 times the terms of its pilot.

## Terms

Eleven workloads were run at cutoffs a factor of 2 apart, up to 1.2e7 terms. Terms follow cutoff^-p with p from 0.8
(`ansatz`) to 2 (`heisenberg`, `hubbard`), and p drifts slowly. The peak oscillates: on `hubbard_converged` the local p
alternates between 0.95 and 1.4, while the branch count is smooth. Predicted over measured peak terms, from pilots about
100 times smaller, without `large_observable`:

| Fit of log terms against log cutoff | Range |
|---|---|
| line over the last 8x of terms | 0.44-1.76 |
| line over the last 30x | 0.87-1.91 |
| damped parabola over the last 60x | 0.06-2.16 |

The lows are `hubbard` from a pilot of 4,465 terms. The parabola amplifies the oscillation. Chosen: a line over the last
5x or more, with p capped by the exponent of the work, and no claim of accuracy below 30,000 terms.

`large_observable` fails with every fit (0.03 for the lines): a pilot of 1e5 terms is the observable itself, and growth
has not begun. Pilots therefore continue to 10 times the observable, and otherwise the method is `uncertain`.

## Memory and time

| Model | Memory ratio | Time ratio |
|---|---|---|
| marginal cost between two pilots, all threads | 1.3-3.1 | 1.05-2.4 |
| one thread for 200,000 pilot terms; a fixed buffer worth 200,000 terms | 0.26-1.13 | 0.27-1.41 |
| the same threads; buffers add 70% and level off at 1e6 terms (chosen) | 0.89-1.50 | 0.35-1.34 |

The first guess was wrong because buffers still grow in small pilots, and barriers dominate their time on many threads.
The 70% was fitted to these same ten workloads, so that range is in-sample. Terms were 0.84-1.69 in all three.

The time ratios are single runs on 3 or 4 threads of a 32-core machine whose load average was 45, 65 and 90, where a
second thread gains little; they do not test the model of thread scaling. On one thread,
five of the workloads gave 0.52-1.18.
