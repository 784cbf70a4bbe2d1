# Scaling across machines

Hardware and later figures: past-measurements.md. wave-pipeline.md continues this file. All runs are single ones on noisy virtual machines, and two clusters of 64
ran at once, so differences under about 30% mean little.

## The problem

The guess was that the full-size job would be bound by the processors, and 64 x 8 cores were taken for it. Wrong: at
1a1d1a9, with 5e8 terms on 64 x 4 cores, a step took 5.3 s, of which the median worker computed for 1.0 s. It had 450
message phases: 4 waves x 5 rounds x 11 sub-rounds x 2. Doubling the cores halved the computing and little else.

`hubbard` at cutoff 1e-5 took 39 s under `run` on one 4-core machine, 35 s on four (ebd9ba8) and 81 s on 64 (1a1d1a9).

## 1. Larger waves: kept (30d3cdf)

Lanes had a seventh of the operator's memory, at least 24 MiB. In the middle of the run, when the operator is small but
branches most, that gave five waves in each round. The minimum is now 8 MiB for each peer, up to 504 MiB.

| Job | 24 MiB | 8 MiB per peer | Engine memory |
|---|---|---|---|
| Full size up to layer 210, 64 x 8 cores; nothing else changed | 163 s | 113 s | 46 -> 71 GB |
| 1.25e8 terms on 8 machines | 73 s | 63 s | 5.3 -> 5.6 GB |
| 2.5e8 on 16 | 92 s | 67 s | 11.0 -> 11.7 GB |
| 5.0e8 on 32 | 188 s | 109 s | 23 -> 28 GB |
| 1.0e9 on 64; also a newer engine, and the grid | 230 s | 147 s | 49 -> 67 GB |

The rule changes nothing on 4 machines, where the same two builds took 37 s and 48 s: the second run had 8,720 phases
instead of 4,766. That is the noise floor of the table. At the full-size peak a seventh of the operator is about 500 MiB
anyway. The cost is memory for mid-sized jobs on many machines, where lanes can exceed a quarter of the operator's
size; they still take at most a third of the free memory.

## 2. Requests through the grid, replies direct: no gain, dropped

An all-to-all of 64 takes 14 ms and one of 8 takes 2.7 ms, so two hops of 8 should have won. `hubbard_converged` on
64 x 8 cores, in the order run:

| Build | Direct | Requests through the grid | Both through the grid, relaying up to 16 KiB |
|---|---|---|---|
| 0c816b0, with evictions in the runs | 47 s | 30 s | 37 s |
| 30d3cdf | 17.9 s, 24.2 s | 23.9 s, 25.6 s | |

The first row misled: its direct run was the first job on new machines, and all later 64-machine runs were started with
the grid because of it. 2.5e8 terms on 64 x 4 cores took 95 s with the grid; the direct run was at layer 380 of 400
after 97 s, when it was stopped. Probably each hop waits for the slowest machine, and messages above 4 KiB go directly
anyway. `kMaxDirectGroupSize` stays 64. The grid was not tried at 16 or 32 workers.

## 3. No evictions for small delays: kept (63b1bd7)

At 3e5 terms, a worker with 0.11 s of busy time against a median of 0.04 s lost its share and was evicted, although the
step took 1.2 s and the resize 4 s. The share balancer now compares the excess with the step's wall time and with the
cost of a move. Evictions still occurred in about half of the large runs, some repeatedly on the same two machines. The
gain was not measured by itself.

## What remains in the full-size run of 758 s

- The slowest worker computes for 168 s, and the median one for 87 s.
- Saves block for 64 s. Steps during a copy took 14 to 20 s, against 9 s for their neighbors. The save schedule sees only
  the blocked time.
- Three late plans, each at an imbalance of 1.17 to 1.18, moved 3.4e8 to 5.5e8 terms. Their steps took 33, 37 and 48 s,
  after steps of 13, 18 and 5 s. The last came one step before the end. Untried: a limit near 1.22 once the operator
  grows slowly, and no plan in the last steps.
- Most of the rest is waiting for a few links. On the first worker, a few connections had sent 100 to 400 MB each and
  most others under 15 MB, and one pair carries 50 MB/s. Untried: spreading large messages over relays.
- Untried: ordering lanes by their number of crossing gates, so that only the last wave needs all 11 sub-rounds.

Resident memory was 291 GB against the engine's own 275 GB, of which up to 34 GB are lanes. In the other run it was
268 GB at 5.9e9 terms before the failure and 254 GB at 6.1e9 after the restore, so memory that a fresh load does not need
(free slots or the allocator's lists; not determined) is enough to miss 260 GB. Untried: setting `--memory` to 4 GB.
