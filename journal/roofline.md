# The roofline of round groups, and the targets

Commit a234832 against release 0.2.0 on 32 idle Zen 3 processors. [past-measurements.md](past-measurements.md) has the times,
ranges and commands.

## Targets

Misses come first. Bytes are resident bytes per term of the full operator.

| Workload | Speed-up | Target | Bytes | Target |
|---|---|---|---|---|
| `hubbard` | 7.9x | 12x | 10.4 | 8 |
| `hubbard_converged` | 5.2x | 8x | 13 | 10 |
| `hubbard_off_diagonal` | 4.3x | 6x | 16 | 15 |
| `hubbard_periodic` | 3.7x | 6x | 17 | 15 |
| `hubbard_flux` | 2.4x | 6x | 46 | 15 |
| `hubbard`, `"symmetry": false` | 1.4x | 2.5x | 52 | 50 |
| the same under a limit of 40 bytes | 0.64x | | 40.1 | 40 |
| `ising` | 1.5x | 3x | 61 | 40 |
| `ansatz` | 2.2x | 3x | | |
| `hubbard_sweep`, `hubbard_sweep_6x6` | 1.9x, 1.2x | 3x | | |
| `heisenberg` | 1.6x | 2x | 32 | |
| 6 of 14 small inputs | 0.77-0.94x | 0.95x | | |
| `hubbard` over its roofline | 2.1x | at most 2x | | |

**One value check fails:** `hubbard_sweep_6x6` is 1.02e-3 from the truncated value of 0.2.0, with a tolerance of 1e-3. I did
not look for the cause.

Met:

- `heisenberg_all_branches` is 2.3x faster (target 2x).
- The ten wide workloads, `hubbard_coarse`, `hubbard_2x2` and eight small inputs are at 0.96x or more (target 0.95x).
- Peak term counts are 93% (`ising`) to 112% (`hubbard_chain`) of those of 0.2.0 (target 90%).
- `points` of `hubbard` are the same under `run`, on one and four workers, and without symmetry under the memory limit.

Not measured here: Qiskit's levels 2 and 3 ([circuit-rewriting.md](circuit-rewriting.md)), the RMS errors
([past-measurements.md](past-measurements.md)) and paulistrings-rs ([streamed-rounds.md](streamed-rounds.md)).

## An earlier measurement

At 2c8fe46 three more checks failed: `hubbard` was off by 5.9e-4 at step 20 (tolerance 5e-4), and `hubbard` without symmetry
and `hubbard_off_diagonal` by 3.2e-3 at step 40 (3e-3). `hubbard_by_site` ran at 0.88x, and its small input at 0.49x. Commit
a234832 scales the selection margin with the angles, and keeps rounds of single gates for that job.

Machines and minutes differ by more than the ranges of three runs: at 2c8fe46 one worker took 0.838 s (0.830-0.916) on one
machine and 1.11 s (1.01-1.12) on another. monoprop was not measured: its installation collided with my parallel build over
apt's lock.

## Derivation

`roofline_benchmark` on another machine of the same kind, median and range of three runs: a streaming update runs at 57.9 GB/s (56.0-60.7),
a random read takes 24.9 ns (24.0-26.4) and a random update 36.8 ns (35.9-40.0) on each of 32 threads.

| Work | Calculation | Seconds |
|---|---|---|
| Members: the gather reads a value's cache line and the scatter writes it | 2.3e8 x 36.8 ns / 32 | 0.265 |
| Selected pairs: their values are in the thread's cache, so only the list is read | 1.72e8 x 6 B / 57.9 GB/s | 0.018 |
| New pairs: an index bucket and a slot | 2.1e7 x (24.9 + 36.8) ns / 32 | 0.040 |
| Sweeps: key, value, magnitude bucket and factor code, of zeros too | 2.5e8 x 1.2 x 26 B / 57.9 GB/s | 0.135 |
| Total | | 0.458 |

The process takes 0.978 s, which is 2.1x. The run reported 1.70e8 branches and 2.43e8 swept terms. The counts of members,
new pairs and zeros are approximate, come from the work on [round groups](round-groups.md), and were not counted again.

The floor leaves out arithmetic, listed pairs that are not selected, the lists of members, compilation and page faults. It
overstates a member's cost where members share a cache line, and the benchmark's 2 GiB are more than the job's 0.6 GB. No
profile was taken, so the remaining 0.5 s is not attributed to phases.

A speed-up of 12x means 0.64 s, or 1.4x this floor. Members are 58% of the floor, so a lower one needs members that lie
together in memory.
