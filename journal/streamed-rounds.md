# Streamed rounds

## Problem

With large angles a round through the index cost 170-180 ns for each term (`heisenberg`: 8.4e7 term-rounds and 4.7e7
branches; `ansatz`: 2.4e8 of each). A profile of `heisenberg` had about 35% in building, growing and erasing from the index
and in faulting its pages in, and another 40% in lookups and insertions. The arithmetic was 3%.

The earlier dense path ([table-layout.md](table-layout.md)) lost because it read each term at random and kept the heavy
per-candidate work. This design moves the terms themselves.

## Design

- Terms lie in buckets by a linear hash that is 0 on the next round's generators, in chunks of 64 slots of the same store.
- A thread splits a bucket into batches of about 640 terms by a byte that the writer saved, builds a small index for each,
  and runs the sub-rounds with the same `PairBatch`. A partner inherits its gate list and attenuation from its source.
- The same pass applies the cosines and the sweep, and writes to the next round's buckets, in the chunks that it has read.
- The bits equal those of the indexed rounds. So this applies to arithmetic version 1 too, and the choice between the two
  may depend on threads, memory and the previous step.

## Steps

Processor seconds on 4 threads of a Zen 5 at a load average of 25-45, single runs; they vary by 20%.

| Change | `heisenberg` | `ansatz` |
|---|---|---|
| Indexed rounds | 9.8-13.9 | 42 |
| Streaming; hashes and gate masks from byte tables, 62 lookups for each term | 6.6 | 41.5 |
| Byte shuffles on 64 transposed keys; the batch hash saved by the writer | 5.2 | 23.0 |
| Backward pass removes cancelled terms after each span, at the full cutoff | | 13.8 |

The first version gained nothing on `ansatz`. I had estimated 50 ns for each term and got 170: I had counted loads, and the
limit was about 490 instructions for each term. The last row alone takes the indexed rounds from 42 to 33 s. It lost
accuracy, and now spares terms with an adjoint ([gradients.md](gradients.md#cancelled-terms-in-the-backward-pass)).

What gave nothing that I could measure:

- Batches of 512, 1,024, 2,048 and 4,096 terms (`ansatz`: 16-19 s for all, at a load average of 70).
- At most 256, 512, 1,024 or 4,096 buckets, on 32 idle threads: `ansatz` takes 0.68-0.75 s with each. 1,024 needs 12% less
  memory than 4,096, and was kept.
- Collecting decisions as bits before storing at addresses that depend on them, and indices in place of 40-byte source
  records. It went in with the weaker removal, so its own effect is unknown. The share of the branch tests fell from 27%
  to 22%.

Fusing a bond's three gates was not built. It changes what a cutoff means, and the gates of a round already share one pass.

## Results

A virtual machine with 32 Zen 3 processors (AVX2) and nothing else running, but on a busy host. Median and range of three
alternating runs, against release 0.2.0. Peak term counts are within 2%. The gradient jobs ran with an earlier rule for the
backward pass (a quarter of the cutoff), under which `ansatz` at cutoff 1e-4 sweeps 16% more terms.

| Workload | 0.2.0, s | Streamed, s | Speed-up | Resident MiB |
|---|---|---|---|---|
| `heisenberg` | 0.558 (0.508-0.622) | 0.317 (0.303-0.355) | 1.8 | 675 to 553 |
| `heisenberg_all_branches` | 2.57 (2.37-2.60) | 1.13 (1.05-1.15) | 2.3 | 925 to 609 |
| `ansatz` | 1.66 (1.62-1.76) | 0.874 (0.769-0.888) | 1.9 | 1,422 to 980 |
| `hubbard_sweep` | 8.53 (8.11-9.12) | 4.98 (4.00-5.76) | 1.7 | 4,154 to 3,182 |
| `hubbard_sweep_6x6` | 10.9 (9.41-13.5) | 10.2 (8.35-11.3) | 1.1 | 4,545 to 6,638 |
| `sweep` | 0.386 (0.352-0.854) | 0.285 (0.284-0.652) | 1.4 | 283 to 220 |
| `large_observable` | 0.350 (0.345-0.362) | 0.229 (0.207-0.271) | 1.5 | 443 to 347 |

paulistrings-rs 0.1.2 runs `heisenberg` there in 1.66 s (1.58-1.78) and 251 MiB, or with fused bonds in 1.41 s (1.33-2.58)
and 378 MiB (`benchmarks/time_paulistrings.py`). It removes small terms after every gate, and so holds fewer.

## When to stream

Single runs on the same kind of machine, indexed against streamed, with the branches for each term and round:

| Workload | Key words | Density | Indexed, s | Streamed, s |
|---|---|---|---|---|
| `disorder`, spans of several rounds | 2 | 0.4-0.8 | 0.89 | 0.69 |
| `hubbard_sweep_6x6` | 4 | 0.6-1.3 | 9.3 | 8.4 |
| `hubbard_chain` | 4 | 0.5-1.6 | 1.35 | 1.68 |
| `hubbard_compiled` | 4 | not measured | 0.53 | 0.96 |
| `hubbard_by_site`, many short rounds | 4 | not measured | 1.20 | 5.31 |

Keys of four words are converted from and to the sparse form in every step, so they are streamed only for gradients. The
density thresholds follow from these costs for each term and branch; I did not measure near them.

## Roofline

A streamed round reads and writes each term once. At the 54 GB/s of a streaming update, 8.4e7 terms of 24 bytes take
0.04 s and `heisenberg` is 8 times that. It is bound by instructions: 32% of the time is branch tests and rotations, 25%
moving terms and 11% gate masks and hashes; and the threads are busy for only two thirds of its 0.3 s. The sweeps use
about 60% of the processors, and their points differ much in size.

## Compact keys and a faster kernel

The night's Floquet jobs never streamed, because they have 288 modes. Keys now have a bit only for each mode in use, and
the terms stay in buckets between steps, also on several workers. Figures are from 8-core Zen 5 virtual machines, whose
speed varies by 30% within minutes; each row compares runs of the same minutes.

| Change | Measured on | Before | After |
|---|---|---|---|
| Compact keys; no table between steps | Floquet, 4.5e8 terms | 69 s, 44 bytes per term | 22 s, 15.6 |
| Signs, hashes and lookups on vectors, from 16-byte loads | `ansatz` | 2.28 s | 1.89 s |
| Keys stored to the byte; gate offsets in the sources | Floquet, 1e8 | 4.2 s, 16.9 bytes | 3.9 s, 14.6 |
| Batches of 1,280 terms instead of 640 | Floquet, 1e8 | 3.9 s | 3.8 s |
| 12 index entries for each term instead of 6 (10 are used) | Floquet, 1e8 | 3.9 s | 3.4 s |
| Prefetching the next batch, with the last two changes | `ansatz` | 1.74 s | 1.46 s |
| 512 buckets instead of up to 4,096 (384 are used) | Floquet, 4.5e8, user time | 1 | 0.91 |
| Chunks of up to 12 KB instead of 1.5 KB | the same, with 256 buckets | 1 | 0.92 |

Against 313fcf2, in three to five alternating runs, before the
[limit on cancellation](gradients.md#tangents-that-cancel-by-chance) added 4% to the branches of `ansatz`:

| Job | 313fcf2, s | Now, s | Speed-up | Bytes per term |
|---|---|---|---|---|
| Floquet, 4.5e8 | 63-65 | 12.2-14.8 | 5.2 | 43.7 to 13.5 |
| `kicked_ising` | 0.42-0.45 | 0.14-0.15 | 2.8 | 54.6 to 17.7 |
| `heisenberg` | 0.65-0.80 | 0.45-0.54 | 1.3 | 29.4 to 19.5 |
| `disorder` | 1.53-1.80 | 1.15-1.29 | 1.4 | 31.6 to 20.4 |
| `ansatz` | 2.32-2.58 | 1.75-2.36 | 1.3 | 34.6 to 30.5 |

Floquet at 1.9e9 terms fits one machine, in 82 s and 24.3 GB. `ansatz` misses its goal of 1.5x. Its profile is flat:
moving terms 29%, rotations 22%, branch tests and signs 15%, first touches of pages up to 13%. With eight threads, updating
a cache line in memory takes 18 ns, which is about 6 ns for each term and round; Floquet takes about 45.

### One coset at a time

I tried a standalone kernel on its most favorable case, the X round of a Floquet operator of 1.3e6 terms. A term's key is
its subset of the component's gates, which indexes an array directly, and a component has one factor for each gate. It
took 19.5 ns for each branch, without grouping the terms or converting their keys, against about 22 ns for all of that work
in the vector kernel. A component has only 6.3 terms on average, so its loops are too short to predict. It was not adopted.

## Streamed rounds on several workers

Floquet at 4.5e8 terms, on separate machines whose exchanges take 5-10 ms.

| Attempt, on four machines | Before | After |
|---|---|---|
| 1,024 buckets instead of 384, so that an exchange has several tasks | 15.3 s | 11.4 s |
| 1e7 terms in progress instead of 2e6 (later, on a slower network) | 16.6 s, 19 bytes per term | 12.7 s, 22 |
| 16 exchange batches instead of 8 | 16.0 s | 17.7 s; not kept |
| Reusing the memory of suspended batches | 16.3 s | 16.0 s and a byte more; not kept |
| Batches of 2,048 instead of 4,096 terms | 16.0 s | 18.4 s; not kept |

**The scaling goals of 1.4x, 2.2x and 3.5x on 2, 4 and 8 machines are missed.** One machine takes 13-18 s, depending on the
machine; two take 14 s and four 11-12 s. Spread these jobs only for memory. The measured causes:

- Four machines need 1.6-1.7 times the processor time of one. Every term pays about half a branch and two phases for each
  crossing gate that it anticommutes with, whether or not its own partner is remote. Maps that made many gates crossing
  for a few labels took 16-33 s on two machines, 15-23 s on four and 15-23 s on eight, so the planner now charges for them.
  Eight machines were not measured after that.
- The slowest machine sets the pace, and was busy 1.1-1.4 times as long as the mean.
- The speed is at most the window divided by the latency. With ample free memory the window now has a sixth of the terms,
  which took 26-33 bytes per term on four machines with those maps, and 18 at 1.9e9 terms. The small window takes 19.

The window at first ignored the growth within a round, so a dense job was refused with 58 MiB and succeeded with 54.
Rounding the values on the wire was not built: the exchanges are bound by latency, at about 30 MB/s for each worker.
