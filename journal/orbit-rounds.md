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
