# Orbit rounds on one machine

## Problem

Round groups selected their pairs from the coefficients at a group's start, with bounds and a fitted margin. That held only
for small angles, and their cache took up to 260 bytes for each stored term and could not be dropped within a step: a job
that needs 108 MiB was refused with 220. They are deleted; 313fcf2 has them. [orbit-exchange.md](orbit-exchange.md) covers
several workers.

## Design

Orbit rounds apply the rule of single gates to orbits. A source tests its current coefficient against each gate in turn, and
a partner that grows is expanded on demand. The cache holds only functions of keys, so any shard can be evicted at any time.
The first version was measured with each part disabled alone, at 4e6 terms on one thread:

| Part | Without it |
|---|---|
| Cache of branches | 1.4-3.1x the time |
| Rotating symmetric components in place unless a symmetry reorders their gates | with potentials, 1.4-1.8x the time and 1.6x the memory |
| Frames from mode counts instead of parities | 1-11% more branches |
| Factor codes for each scaling pass | factors take 12% of the periodic profile instead of 4% |

Sharing lists between the halves of a second-order step (4% fewer lookups), capping the cache at 80 bytes for each slot (twice
the time) and requesting partners 30% below the threshold (no gain) were removed again.

## Roofline

The machines are 8-core virtual machines (Zen 5). With all cores busy and prefetches 16 or 64 accesses ahead, an update of
a random byte takes 8-17 ns in 256 MiB and **17-38 ns in 4 GiB** (40-57 on one machine), although the pages are huge. A first
write to new memory runs at 1.4-1.9 GB/s for the whole machine.

A pair of the night's quench needs about two random accesses: its partner, a share of its source, and shares of index lookups
and rebuilds. That is 55 ns, and new pages add 15. It takes 110 ns of processor time at 1e8 terms. The periodic family takes
160, with a third of that in key arithmetic for new pairs, because its 24 steps reuse few of them. The time of a pair grows
with the operator as that of the random access does. No function has more than 18% of a profile.

## What each change gains

Wall time at 1e8 terms, summed over two alternating runs on each of eight machines. Single runs vary by 15%.

| Change | Jobs | Gain |
|---|---|---|
| Index prefetches between the key computations, and products in the target's vector width (measured together) | quench, periodic | 5% |
| Shards of up to 16,384 branches instead of 4,096 | the same | 5% |
| Prefetching overflow buckets and orbit codes, and buffer sizes of three significant bits (together) | the same | 1%, within the noise |
| A large index doubles while memory is ample | quench | 8%, for 1 byte more for each term |
| That, and one cached factor for each slot where a byte cannot name it | disordered | 12%, for 9 bytes more |

These failed:

- Shards of 1,024 or 65,536 branches took 8-13% longer.
- Moving all or half of the partners' prefetches from the selection into the rotation, to overlap its arithmetic: 1% slower.
- Huge pages for the heap, which holds the lists: no gain, and more system time.

## Against the targets

`paulimesh run --threads 8` at commit f5f2f32 and release 0.2.0, alternately, three times on one machine (two and one times for
potentials, three and two for the swap network). Bytes are the budget's peak for each stored term. Misses come first.

| Job | Terms | Seconds | 0.2.0 | Speed-up | Target | Bytes |
|---|---|---|---|---|---|---|
| `hubbard` | 5.5e7 | 1.9-2.4 | 18.1-19.3 | 8.7x | 12x | 72-77 |
| periodic | 9.1e7 | 5.7-6.4 | 22.4-22.8 | 3.9x | 5x | 95-97 |
| disordered | 9.4e7 | 7.9-8.6 | 34.6-38.2 | 4.5x | 5x | 96-103 |
| quench | 9.5e7 | 7.4-7.8 | 36.2-36.8 | 4.9x | 5x | 63-64 |
| potentials of 5, dt 0.1 | 1.5e8 | 24-29 | 60 | 2.3x | 3x | 190 |
| swap network, U dt = 0.7 | 2.6e8 | 8.1-11.8 | 41-46 | 5.3x | 3x | 121 |

The order of the group is 8 for `hubbard` and the swap network, and otherwise 4, so a stored term costs about what a term of 0.2.0
does. The cache saves key arithmetic, but not the random accesses. With potentials, the profile is as flat, but a pair takes twice as
long: the large fields share a group with the interaction, so every term above twice the cutoff is a source, and selects few pairs.

| Job | Limit, bytes for each stored term | Time over that without a limit (target 1.7x) |
|---|---|---|
| quench | 47 | 1.2-1.4x |
| periodic | 45 | 1.4-1.9x |
| disordered | 45 | 1.5-1.9x |

The job that was refused with 220 MiB now runs within an engine budget of 110 MB, with the same digest.

## Faults found in review

- Another run's thread may evict at any time. It could clear a source's mark while the marks were resized or updated without
  atomics, which would lose a source. Evictions now skip a group during those updates.
- Factor codes could not be evicted within a step.
- The test of foreign evictions showed that a failing reservation briefly counted against the limit, and failed others.

## Second tuning

Every change keeps the digests of 34befef. Unless stated, a gain is the processor time of `quench` (1.1e8 terms) in one pair of
profiles, and single runs drift by 10%. So small gains are those of the affected functions within a profile.

### Roofline, corrected

The first roofline took the cost of a random access as fixed. But the three hottest instructions were prefetches, with 23% of the
time. A prefetch that misses the TLB apparently stays in the reorder buffer until its page walk ends, so walks overlap only in short
loops. Nanoseconds for each prefetched random update, on one idle Zen 5 core:

| Array | No other work | 60 instructions after each | The same, in bursts of 64 | 240 after each | In bursts | 16 in each 4 KiB page |
|---|---|---|---|---|---|---|
| 256 MiB | 6.6 | 18 | 16 | 62 | 47 | 6.9 |
| 1 GiB | 9.0 | 54 | 24 | 165 | 63 | 8.7 |
| 4 GiB | 28 | 84 | 42 | 220 | 78 | 9.3 |

The instructions alone take 9 and 36 ns. Counts for each rotated pair, at three times the cutoff:

| Job | Branch tests | Records loaded | Terms given records | Index lookups | Slots scaled |
|---|---|---|---|---|---|
| `quench` | 1.2 | 0.34 | 0.026 | 0.11 | 2.0 |
| `periodic` | 1.2 | 0.30 | 0.059 | 0.27 | 2.5 |
| `disordered` | 2.4 | 0.41 | 0.049 | 0.17 | 2.4 |
| `hubbard_periodic` | 1.2 | 0.26 | 0.065 | 0.31 | 1.8 |
| `strong_disorder` | 2.9 | 0.42 | 0.13 | 0.41 | 1.3 |
| `quench_large_step` | 1.3 | 0.23 | 0.10 | 0.66 | 2.9 |

A pair of `quench` so needs about 1.7 random accesses, or 12-15 ns in bursts. It takes 80 ns. About 6 of those are page faults, and the
rest is a flat profile in which no function exceeds 11%: the kernel is now bound by instructions and second-level cache misses.

### What each change gains

| Change | Gain |
|---|---|
| All random accesses in bursts | 1.21x on a loaded machine, 1.04-1.14x on an idle one |
| Values apart from keys | 5%, mostly in the scaling pass, which halves |
| Prefetching in the scan for sources | 2% |
| Selecting and rotating 64 sources at a time, without a list of pairs | 3% |
| No row copies in the sorting network, whose loads stalled with AVX2 | 3% of `hubbard` on Zen 3 |
| Separate lookup loops for present and absent partners | 1% of `periodic`, near the noise |
| An index sized from the remaining steps | 1.5% of `periodic`, and 2-4 bytes for each term |
| Prefetching codes in the scaling pass; shorter address arithmetic; unrolled prefetch loops | about 1%, 1% and 2% |
| Only the nonzero bytes of mixed mask words | at most the 1.5% of `disordered` that they took |
| All shards by descending size, newest blocks first, and polling during a loop's tail (together) | 28 of 32 threads busy instead of 25 |
| A lock for each shard, and arenas that grow without `mprotect` (together) | system time of `periodic` on 32 threads: 3 s instead of 5 |

Under a limit of 45 bytes for each term, 32 threads spent a third of their time in `malloc_trim` and its TLB shootdowns. Without the trim in each eviction,
`hubbard` still made 830,000 `madvise` calls; with reused lists 460,000; with buffers aligned inside plain allocations 290,000. Letting one thread
trim, and evicting when that frees little, cut the system time from 16-21 s to 3. At that limit the threads' buffers are a sixth of the memory, and runs were
refused now and then, with 34befef too. The buffers are now tighter, and released when less than a sixteenth is free.

These failed:

- Keeping records down to 0.7, 0.4 or 0 times the threshold: no gain, for 12-26 more bytes. Dropped sources rarely return.
- Compacting the selected pairs within a batch: no gain, since each store address waited for the previous test.
- Shards of 1,024, 4,096 or 65,536 branches took 39%, 9% and 15% longer.
- Huge pages for the heap doubled the system time. `-mtune=znver3` changed nothing.

These were estimated from the profile and not built: renumbering slots by shard (at most the 10-20% of stalls on values, and the partners that a shard
creates are adjacent already), and keeping faulted pages between the runs of a worker (3%).

Two faults were introduced and fixed. A thread that closed a crossing shard before it had opened any had no spare list. Closing a group looked it up without
the lock, after evictions had begun to erase groups.

### Against the targets

32 Zen 3 cores, three alternating runs of 34befef and 311db91. The gain over 09dfcf8 is derived, not measured: it is the product with that of
[measurements-0.3.md](measurements-0.3.md). Bytes are the budget's peak for each stored term.

| Job | Seconds | 34befef | Gain | Over 09dfcf8 | Target | Bytes |
|---|---|---|---|---|---|---|
| `hubbard` | 0.68 (0.67-0.71) | 0.88 (0.83-1.07) | 1.29 | 10.3 | 12, missed | 78 |
| `hubbard_periodic` | 0.56 (0.53-0.58) | 0.69 (0.67-0.73) | 1.24 | 5.1 | 8, missed | unchanged |
| `quench_large_step` | 1.63 (1.51-1.66) | 1.80 (1.70-1.84) | 1.10 | 5.6 | 8, missed | up to 7% more |
| `periodic` | 2.51 (2.45-2.51) | 3.16 (3.10-3.36) | 1.26 | 4.6 | 5, missed | 98 |
| `strong_disorder` | 4.77 (4.49-4.82) | 5.31 (5.18-5.34) | 1.11 | 3.1 | 3 | unchanged |
| `disordered` | 2.57 (2.55-2.63) | 3.21 (3.12-3.38) | 1.25 | 5.3 | 5 | 102 |
| `quench` | 2.25 (2.23-2.28) | 2.96 (2.95-3.75) | 1.31 | 6.3 | 5 | 68 |
| `hubbard` in 45 bytes | 1.82 (1.79-1.97) | 3.84 (3.53-4.17) | 2.12 | 2.7x the time | 1.7x, missed | |
| `periodic` in 45 bytes | 5.07 (4.74-5.09) | 8.17 (7.85-8.21) | 1.61 | 2.0x the time | 1.7x, missed | |

On 8 Zen 5 cores, over four alternating runs, `quench` gains 1.24x, `periodic` 1.16x, `disordered` 1.20x and `hubbard` 1.16x. One pair of quenches
with 9e8 terms took 54 and 67 s. Single runs in 45 bytes take 1.6x, 1.8x, 1.9x and 1.8x the time there.

| Missed target | Attempts | Measured cause |
|---|---|---|
| `hubbard` | bursts, separate values, batches, order of shards | 0.1 s of start and small steps leave most threads idle, and 32 threads need 1.7x the processor time of four |
| Other quenches of order 8, and `periodic` | bursts in lookups, separate lookup loops, the sorting network, keeping records | few or large steps reuse a cached pair only 1.5-4 times, against 9, so key arithmetic and lookups are half of the time |
| 100 bytes | index from the growth, plain allocations, thresholds for keeping records | the cache takes 137 bytes with potentials, where 60% of its branches are not selected; a limit trades that for time |
| 1.7x in 45 bytes | fewer trims, reused lists, keeping factor codes | terms, index and buffers take 41 bytes, so almost every pair is recomputed, at 1.8-2.2x the processor time |
