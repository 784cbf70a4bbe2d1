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

## Independent buckets and compact suspension

Floquet at 4.3e8 terms on four separate 8-core Zen 5 machines, through the engine and its TLS transport, without
checkpoints. One machine took 11-18 s. The figures of this table are single runs, which vary by 15%, also because the
planned map varies.

| Attempt | Seconds | Processor seconds | Bytes per term |
|---|---|---|---|
| Lock-step exchange batches, from above | 11-12 | | 27 |
| Each bucket advances when its neighbors' sections have arrived | 13.0 | 208 | 19.4 |
| The same with 2.7 times the window | 11.7 | 215 | 24.7 |
| The same with 384 instead of 1,024 buckets (kept) | 11.9 | 204 | 19.5 |
| Suspended batches copied to free chunks, without an index; byte-wise key codes and counting sorts (kept) | 10.6-12.0 | 182-207 | 16.6 |
| The same with windows of 1.6e7 and 3.2e7 terms | 10.8-11.4 | | 18-22 |
| The same with one message every 8 or 20 ms, even from an idle worker | 11.4, 13.0-13.7 | | |

So the memory target of 22 bytes is met, and the time hardly changed. I had blamed latency and lock-step. The measured
causes are these:

- **Bandwidth.** Only the X rounds cross, and 5.4-6% of all branches do. Each worker sends 400-450 MB, and reached 45-60
  MB/s in those rounds with any window. Plain TCP in both directions, with busy processors, carried 34-124 MB/s on one
  connection and 66-184 on four, depending on the pair of machines. At 66 MB/s the bytes alone take 6 s, the local ZZ rounds
  add 2.2 s, and the target is 6.5 s. A branch takes 14.3 bytes, of which about 9 are exact values.
- **Processor time** is 1.7 times that of one machine. A term of an X round anticommutes with two crossing gates on average,
  so its batch is resumed four times. Copying takes 10% of the time and rebuilding the index 7%, and coding and serving
  requests 5%.
- **The fullest worker** was busy 1.1-1.4 times as long as the mean.

The byte-wise key code takes 14.3 bytes for each crossing branch where the Golomb code of gaps took 12.8, at less than half
the processor time for sorting and coding. It was kept because runs of 2e9 terms are bound by the processors. A worker that
is behind runs two phases of a batch in one visit; 3-20% of the visits were such.

Moving whole components was not built. The X rounds read 8.5e8 terms, of which I estimate that a third would move at 10
bytes each. That is about twice the bytes of the crossing branches.

The final build, in three alternating runs of each size on four machines, and four runs on eight others:

| Machines | Seconds | Over one machine | Target | Bytes per term | Fullest worker |
|---|---|---|---|---|---|
| 1 | 14.2 (11.8-16.1); 16.1 (10.6-17.9) on the eight | | | 13.9 | |
| 2 | 14.2 (13.7-21.0) | 1.0 | **1.4, missed** | 15.9 | 1.04-1.19 |
| 4 | 11.6 (11.5-11.7) | 1.2 | **2.2, missed** | 17.0 | 1.05-**1.28** |
| 8 | 16.5 (9.6-17.5) | 1.0 | **3.5, missed** | 18.3 | 1.11-1.24 |

On eight machines the busiest worker computed for 5-6 s in every run. The fastest run sent the most bytes, so the others
probably had a slow link between two workers; the links of those machines were not measured. An idle worker then waited
for one neighbor. It now waits for any, which was not measured on separate machines.

## A list of cutoffs

The night with seed 1 ended with a Floquet job of 2e9 terms and three cutoffs. I first suspected the corrections, but they
end in the fourth step: the finest run took 87 s and 13.1 bytes per term on one machine, and 46 s and 14.9 on four, both
with and without the list.

The cause was in the trace of the night. A move, a join or a restore also restores the table, and the policy took that for
the correction's request, which it expects again after the next step. That step then ran through the index, at 41 bytes
per term, and exhausted a worker. With two workers added to two before the sixth step, at 3e7 terms, the fix lowers that
step from 13.8 to 5.8 processor seconds and the peak from 51 to 34 bytes per term.

Two other rules chose the table where it needs more memory. Spread runs did not stream below 256 MiB of free memory, so
two workers refused jobs that one could run; the window now follows the free memory. And a large table did not stream with
less than 4 MiB free for each thread.

Moves still restore the table. One rebalancing before the seventh step raised 11 s to 17, and 46 s to 92 (the latter under
a profiler).

## 32 cores

Idle Zen 3 virtual machines (AVX2); milliseconds of the whole process, as medians of 5 to 7 runs alternating with 313fcf2.

| Workload | 313fcf2 | Now | Gain; in an earlier series | Before | Target | Bytes per term |
|---|---|---|---|---|---|---|
| `heisenberg` | 328 (305-465) | 226 (207-253) | 1.45; 1.44 | 1.14 | 1.3 | 23.2; **18 missed** |
| `kicked_ising` | 253 (239-380) | 90 (77-133) | 2.8; 2.9 | 2.75 | 2 | 24.1; **18 missed** |
| `ansatz` | 833 (815-920) | 742 (727-848) | 1.12; 1.14 | 1.04 | **1.5, missed** | 34.4 |
| `floquet` | 5,865 (5,688-6,943) | 1,657 (1,606-1,692) | 3.54; 3.66 | 3.48 | **4, missed** | 16.9 |
| `hubbard_sweep` | 4,442 (4,361-4,587) | 271 (258-289) | 16.4; 14.7 | 13.7 | 15 | 9.6 |
| `large_observable` | 219 (202-236) | 195 (188-247) | 1.12; 1.12 | 0.85 | 0.95 | 38.1 |

`large_observable` gained mostly in its [compilation](compile-time.md).

| Change | Gain by itself |
|---|---|
| Bucket counts from the recent growth, and batches joined by their growth. The round of `heisenberg` from 3e3 to 3e5 terms had one bucket, and the next had six | `heisenberg` from 1.14x to 1.42x |
| The compiler had vectorized the AVX2 sum of attenuations into 1,200 instructions; it is scalar now | Its function from 8-11% to 6-8% of the time |
| Created terms inherit their factor, and factors have their own loop | Scaling from 6.9% to 6.0% of `floquet` |
| Keys are decoded through byte tables | The digest from 15% to 13% of `kicked_ising` |
| Image hashes take 32 lanes at a time with AVX2 | Writing images from 20% to 17% of `hubbard_sweep` |
| A sweep's points get free threads at once instead of at their next step | `hubbard_sweep` from 51% to 61-65% of the processors |

These attempts at the missed targets were not kept:

| Attempt | `ansatz`, ms | `floquet`, ms | Bytes per term of `heisenberg`, `kicked_ising` |
|---|---|---|---|
| Reference for the next five rows | 721 | 1,697 | 23.7, 23.6 |
| `prefetchw` for the output, in three variants | 712-723 | 1,705-1,759 | |
| Prefetching a whole bucket while it is sorted | 734 | 1,665 | |
| Batches that grow to 1,500 instead of 3,000 terms | 734 | 1,718 | 23.4, 22.1 |
| At most 128; 1,024 buckets | 796; 733 | 1,799; 1,667 | 27.2, 24.4; 23.5, 23.6 |
| Populating a 64th of the store in advance instead of an eighth | 750 | 1,653 | 22.0, 22.4, and 4-6% slower |
| No prefetch of the next batch | equal | 3-4% faster, but 6% slower at 4.3e8 terms on Zen 5 | |

Both missed speeds are bound by instructions: the threads compute for 95% of the time or more, and the profile is flat.
`ansatz` has 29% in rotations, 22% in branch tests and signs, and 18% in moving terms; `floquet` has 25%, 20% and 19%.

The chunks of `heisenberg` alone take 16.0 bytes per term on 32 threads, and those populated in advance 1.8. The rest
belongs to the process and the threads, and would vanish in a larger run: on 4 threads `heisenberg` takes 18.2 bytes and
`kicked_ising` 14.7.
