# The roofline of round groups, and the targets

Commit 2c8fe46 against release 0.2.0 on 32 idle Zen 3 processors. [performance.md](../docs/performance.md) has the times,
ranges and commands.

## Targets

Misses come first. Bytes are resident bytes per term of the full operator.

| Workload | Speed-up | Target | Bytes | Target |
|---|---|---|---|---|
| `hubbard` | 7.3x | 12x | 10.3 | 8 |
| `hubbard_converged` | 4.9x | 8x | 13 | 10 |
| `hubbard_off_diagonal` | 4.2x | 6x | 16 | 15 |
| `hubbard_periodic` | 3.7x | 6x | 17 | 15 |
| `hubbard_flux` | 2.4x | 6x | 47 | 15 |
| `hubbard`, `"symmetry": false` | 1.6x | 2.5x | 52 | 50 |
| the same under a limit of 40 bytes | 0.72x | | 40.2 | 40 |
| `ising` | 1.5x | 3x | 62 | 40 |
| `ansatz` | 2.2x | 3x | | |
| `hubbard_sweep`, `hubbard_sweep_6x6` | 2.0x, 1.3x | 3x | | |
| `heisenberg` | 1.6x | 2x | 32 | |
| `hubbard_by_site` | 0.88x | 0.95x | | |
| 5 of 14 small inputs | 0.49-0.93x | 0.95x | | |
| `hubbard` over its roofline | 2.3x | at most 2x | | |

**Four value checks fail**, each by 2% to 17% of its tolerance: `hubbard` with and without symmetry, `hubbard_off_diagonal`
and `hubbard_sweep_6x6`. The check values are truncated results of monoprop and of 0.2.0, not exact ones. I did not look for
the cause.

Met:

- `heisenberg_all_branches` is 2.3x faster (target 2x).
- The other nine wide workloads, `hubbard_coarse`, `hubbard_2x2` and nine small inputs are at 0.97x or more (target 0.95x).
- Peak term counts are 93% (`ising`) to 121% (`hubbard_by_site`) of those of 0.2.0 (target 90%).
- `points` of `hubbard` are the same under `run`, on one and four workers, and without symmetry under the memory limit.

Not measured here: Qiskit's levels 2 and 3 ([circuit-rewriting.md](circuit-rewriting.md)), the RMS errors
([truncation.md](../docs/truncation.md#small-angles)) and paulistrings-rs ([streamed-rounds.md](streamed-rounds.md)).

The two rows without symmetry are divided into the 7.68 s of the first row's baseline, from the same machine some minutes
earlier: the output of the baseline runs that alternated with them was cut off. In that series one worker took 0.838 s
(0.830-0.916) and four took 2.63 s (2.57-2.73). On a second machine of the same kind they took 1.11 s and 3.35 s, and `run`
1.06 s; the manual has that complete series. Machines and minutes thus differ by more than the ranges of three runs.

## Derivation

`roofline_benchmark` on the same machine, median and range of three runs: a streaming update runs at 57.9 GB/s (56.0-60.7),
a random read takes 24.9 ns (24.0-26.4) and a random update 36.8 ns (35.9-40.0) on each of 32 threads.

| Work | Calculation | Seconds |
|---|---|---|
| Members: the gather reads a value's cache line and the scatter writes it | 2.3e8 x 36.8 ns / 32 | 0.265 |
| Selected pairs: their values are in the thread's cache, so only the list is read | 1.72e8 x 6 B / 57.9 GB/s | 0.018 |
| New pairs: an index bucket and a slot | 2.1e7 x (24.9 + 36.8) ns / 32 | 0.040 |
| Sweeps: key, value, magnitude bucket and factor code, of zeros too | 2.5e8 x 1.2 x 26 B / 57.9 GB/s | 0.135 |
| Total | | 0.458 |

The process takes 1.05 s, which is 2.3x. The run reported 1.715e8 branches and 2.43e8 swept terms. The counts of members,
new pairs and zeros are approximate, come from the work on [round groups](round-groups.md), and were not counted again.

The floor leaves out arithmetic, listed pairs that are not selected, the lists of members, compilation and page faults. It
overstates a member's cost where members share a cache line, and the benchmark's 2 GiB are more than the job's 0.6 GB. No
profile was taken, so the remaining 0.6 s is not attributed to phases.

A speed-up of 12x means 0.64 s, or 1.4x this floor. Members are 58% of the floor, so a lower one needs members that lie
together in memory.
