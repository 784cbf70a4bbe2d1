# The kernel of the layer rule

**Problem.** In 0.7.0 the layer rule took 80 to 90 ns for each applied entry, and was no faster than single gates on one machine. No change here
alters a bit of `points`.

Times are processor seconds of `run` with four threads, on a heavily loaded virtual AMD EPYC (Zen 4). The job is `hubbard` at 6e-6 unless stated. It
has 4.2e8 applied entries, 5.4e7 built ones, 8.6e7 ghost visits, 9e6 new ghosts, 2.1e7 new terms and 6.7e8 slot visits in the sweeps.

## The limit

| Microbenchmark, random 4-byte accesses to 200 MB | Nanoseconds each |
|---|---|
| `prefetcht0` or `prefetchw`, in series of 8 to 512 | 10 to 14 |
| `prefetcht1` | 6 to 7 |
| `prefetcht1`, with 6 ns of other work for each access | 12 to 15 |

Other work hardly overlaps the accesses, probably because a prefetch holds its place in the reorder buffer during a page walk. I estimate 6.3e8
random cache lines for the job, which take 4 s, and 20 GB of sequential traffic, which take 1 s. The single gates before the switch, the digest, page
faults and idle threads add about 4 s. So the limit is about 9 s without any arithmetic.

## Changes

Each row adds to the previous ones. The figures are user seconds, as the median and range of three alternating runs.

| Change | Seconds |
|---|---|
| 0.7.0 | 34.0 (32.6-35.4) |
| Prefetches into the L2 cache | 30.8 (30.2-31.0) |
| Keys and signs from a sorting network with one product in each lane; representatives from 16-bit hash prefixes; an index by key bytes; ghost loops without unpredictable branches; no entries for ghosts that pass through 0 | 27.1 (26.4-27.4) |
| Signs of symmetric partners from one pass over their modes | 26.8 (26.6-26.9) |
| No 12-byte records that stall store forwarding; a sweep with 32-bit sums and batches of new terms; second passes for dropped prefetches | 24.8 (24.3-24.9) |
| A product with explicit vectors of 8 lanes, whose stores overlap the next chunk | 23.8 (23.8-24.3) |
| Compact tables for generators and symmetric partners | 23.5 (22.9-23.7) |

The parts of a row were only profiled separately. In the third row, building and resolving entries fell from about 12 to 8.6 s, and the ghosts and
the product from 9.6 to 8.7 s. In the fifth, the records gave 0.8 s, the sweep 0.5 s, the values of ghosts 0.4 s and index rebuilds 0.3 s. A last
change, of 32-byte copies under AVX2 and two more stalls, is in the next table but was not timed alone.

A hit in the index is now verified by its whole key, where 0.7.0 compared 117 bits of hash.

| User and system seconds | 0.7.0 | Now | Single gates | Peak MB: 0.7.0; now; single gates |
|---|---|---|---|---|
| `hubbard` at 6e-6, AVX2 | 34.3 (32.9-34.5) | 22.7 (21.9-22.9) | 33.7 (33.7-36.1) | 862; 870; 1,242 |
| The same with AVX-512 | 35.4 (33.7-36.6), in the series above | 21.7 (21.0-22.1) | | |
| `quench` at 1e-5 | 24.2 (23.0-24.7) | 16.7 (16.6-17.0) | 24.7 (22.1-25.1) | 654; 658; 988 |
| `periodic` at 1.4e-5 | 24.5 (23.1-24.7) | 17.2 (16.3-17.4) | 18.5 (18.3-19.3) | 781; 783; 1,015 |
| `disordered` at 1.6e-5 | 20.3 (19.5-20.4) | 14.0 (13.9-14.6) | 17.5 (17.1-17.8) | 559; 565; 946 |
| `hubbard` at 4e-6, 4.6e7 stored terms, one run | 71.3 | 48.3 | 75.9 | 1,896; 1,896; 2,803 |
| `hubbard` at 9e-6, SSE2, one run | 34.7 | 19.2 | | 389; 390 |

The column "Now" also has the scan's prefetches and the stage pipeline, which are outside of the kernel.

## What failed

- **`prefetchw` for the values.** With four threads, the additions to the partners take 1.0 s, and with one thread 0.26 s, so they seem to wait for
  ownership of the lines. As the first prefetch it moved that time to the loads, and for the ghosts' values it cost 1.9 s more at 4e-6.
- **Other batch sizes.** The product takes 15% longer with 64 entries than with 1,024. 256 requests in the resolver equal 128.
- **Keeping sources listed down to 85% of their threshold** builds 21% fewer entries, but has 45% more ghosts and 49% more cached bytes. At 35 ns for
  a ghost and 1,000 ns for a new one, that nearly cancels. A lookahead of 10 or 20 periods instead of 5 saves at most 2% of the built entries.
- **Packing keys in 16-bit lanes, and summing four mask words at once,** gained 0.1 s each, so I removed them.
- **Wrong guess:** that GCC would vectorize an inner loop of 16 entries. It did not, and the product took twice as long.

## What remains

The job takes 2.4 times its limit. This is the profile at 4e-6 under AVX2, of 55 s:

| Part | Seconds | Cause |
|---|---|---|
| Resolving new entries | 11.9 | Half is cache misses for a bucket and a key, in 1.3 GB; the sorting network is 1.9 |
| The product | 10.8 | One random line, read and written, for up to each entry |
| Listing the gates and products of new ghosts | 5.5 | Tables of modes and gates, which the product evicts from the L1 cache |
| Ghost lists | 5.7 | A random value and two copies of 60 bytes for each ghost |
| Sweep | 5.0 | 2.0 are the masks of new terms, from a table that exceeds the L1 cache |
| Scan and announcements | 4.4 | All values in each stage |
| Operating system | 3.5 | Mostly the first access to a page, at 1.6 to 2.2 s for each GB |
| Index rebuilds | 2.3 | Two atomic operations for each slot |

Marks for the values that cross a threshold would shorten the scan by about 2% of the run. I did not build them, because no exact check would
notice a missed source. Slots in the order of their use would need one order for all stages, whose components differ.
