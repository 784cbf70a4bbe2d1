# Term budgets on clusters

## Problem

Clusters refused `truncation.max_terms`. The scheduler and the workers assumed a cutoff: pilots at coarser cutoffs, and
memory that follows the term count. Under a budget the nonzero terms go from 63 to 3e5 in the first 8 steps while the
memory is constant, so the growth estimate (up to 8 times for each step) would have left every member waiting.

All times here are from a host with a load of 50 to 150 on 32 processors, and a `machine_speed` of about 0.8.

## The cost model

One thread, 3e5 terms, commit 41cbe3a; processor seconds and peak MB:

| Model | 1 step | 8 steps | 24 steps | MB | MB at 3e4 terms |
|---|---|---|---|---|---|
| Hubbard 12x12, step 0.025 | 4.0 | 6.9 | 10.5 | 115 | 31 |
| The same, step 0.1 | 3.5 | 9.8 | 17.9 | 114 | 31 |
| Hubbard 4x4 | 2.7 | 5.8 | 11.1 | 82 | 22 |
| Heisenberg 6x6 | 1.6 | 4.7 | 8.6 | 76 | 20 |
| Ising 8x8 | 1.7 | 7.2 | 16.8 | 77 | 21 |

The models differ by less than the scheduler's calibration corrects, so the forecast counts windows and layers, and runs
no pilot. Options that were dropped:

- **A pilot at a small budget**, as `estimate` runs. It needs whole windows and the reference, about 1 s, and its time
  is mostly fixed costs.
- **No probe at all.** `max_terms: 1e9` for free fermions would claim 255 GB and empty the cluster. Two first steps at
  8,192 and 32,768 terms apply equally many entries exactly if the operator is closed. They take 0.2 s, and run only
  from 1e6 terms on. A circuit without a period has no such test, and is assumed to fill its budget.

## Wrong guesses

- I took the selection for the expensive step. It is the window's last one, which evaluates the correction: 9.3 s against
  0.39 s for the others, at 1.5e6 terms on three workers. The cutoff calibration attributes every excess of a spread step
  to the exchange. Its coefficient went from 0.12 to 3.1, and the leader moved the run to one worker: 83 s, where `run`
  took 33 s. Members now report sums over the last window, with their busy time, so no shape within a window matters, and
  the computation is calibrated at any size.
- The save schedule multiplied the last step by its growth over the one before, up to 10. It therefore saved twice in
  each window. It now gets the next step's cost.
- A run that lacked memory by its forecast was resized. That waits for the end of the first step, which then failed
  (6.6 s lost of 23.7). It is now restarted.
- I assumed that the first selection of a periodic circuit fills the budget. Above 2^21 terms it takes only strings that the
  values resolve. Memory and speed are therefore measured only once the operator has 90% of its budget or stops growing.

## Shares

`ShareBalancer` reacts from 1.6 times the upper quartile on, because single steps are noisy. Sums over whole windows
allow 8%. With 32 simulated members and 6% of noise for each window, the largest excess of one window is near 8% every
time, so a share follows a deviation only as far as two windows agree on it. The first window acts alone from 30% on,
since a job of 80 steps has only ten.

## The transport

An all-to-all exchange of eight members in one process, with TLS; processor nanoseconds for each byte, both ends together:

| Message | Before | After |
|---|---|---|
| 50 kB | 4.85 | 4.39 |
| 300 kB | 3.79 | 2.85 |
| 2 MB | 3.20 | 2.79 |
| 10 MB | 3.87 | 2.92 |

Before, copies and zeroing took 26%, the kernel 32%, AES-GCM 26% and XXH3 8%. The changes were measured only together:
no copy of a stripe into its frame, one stripe that is moved to the caller, `TCP_CORK` around a frame's TLS records,
zeroing in steps of 64 KiB, and XXH3's run-time dispatch. AES-GCM is now 43%, or 1.25 ns. OpenSSL 3.0 does not use VAES,
so that is the floor here. A group of 64 had eight stripe connections for each pair of members, and now has two.
OpenSSL's read-ahead was not tried: `poll` would miss its buffered bytes.

## Where a spread run's time goes

Hubbard 12x12, 1.5e6 terms, 26 steps: three workers took 164 processor seconds, and `run` 99. TLS and checksums were 1.7%
of the workers' samples, and the reference, which each worker computes whole, about 25%. Wall times on that host say
nothing, so 8 workers of 4 threads were not compared with `run`.

A TLS connection takes 13 ms for both ends, 63% of it in the key exchange. The host's OpenSSL configuration prefers P-384,
which takes 1.5 ms for each operation, against 0.05 ms for X25519. The data plane leaves that choice to the host.
`SSL_MODE_NO_AUTO_CHAIN` gained 1 to 12% in three runs, within their noise, and was left out.
