# The exchange of orbit rounds

## Problem

Round groups sent every member of a shard to one worker: `hubbard` at cutoff 3.5e-6 took 24 s on one machine and 32 s on eight.
A halo exchange for them took 11 s, but it needs the pairs before a group starts, which the rule of single gates does not give.
The first exchange of orbit rounds sent a request and a reply for each crossing pair, in 23 bytes, and took 21-33 s. A periodic
quench of 5.6e9 terms took 199 s.

All times below are from eight 8-core machines without checkpoints. Their speeds differ by up to 1.5x, the planner's maps differ
between runs, and single runs vary by 20%. Every run gave the digest of the others and, where that ran, of one machine.

**A fault inflates nearly all these times.** While they were measured, every nonempty message was sent as a size frame and a stripe, after
a wrong change of the stripe count. The unit test of the transport would have shown it, but I ran it late. Only the 57 and 83 s runs, and the column of empty messages are free of it. The comparison of stripe sizes is void.

## Roofline

One exchange in which each machine sends to and receives from its peers, as the median in ms:

| Peers | Empty | 4 kB each | 30 kB | 100 kB | 300 kB |
|---|---|---|---|---|---|
| 1 | 1.5-2.7 | 1.6-2.5 | 1.8-2.8 | 2.9-4.1 | |
| 3 | 1.3-1.8 | 1.9-3.0 | 2.4-3.9 | 4.6-8.7 | |
| 7 | 1.9-3.4 | 3.1-6.1 | 4.9-7.1 | 7.8-15.5 | 14-21 |

Spinning instead of sleeping gains nothing.

| Step | Computing | Bytes at 120 MB/s | Phases at 3.5 ms | Measured |
|---|---|---|---|---|
| `hubbard`, 3.1e7 stored terms, two phases for each gate | 0.11 s | 0.02 s | 0.26 s | 0.64 s |
| periodic, 2.1e8, two phases | 0.63 s | 0.13 s | 0.47 s | 1.43 s |
| the same, one phase | 0.61 s | 0.17 s | 0.28 s | 1.17 s |
| periodic, 7.8e8, one phase | 2.6 s | 0.63 s | 0.26 s | 4.0 s |

I expected bytes to bind. They did only until they were cut; then sequential phases did. A string has one gate of a hopping layer
for each of its modes, and each crossing gate depends on the one before. On 16 workers, 87% of the crossing pairs belong to the
first six such gates of their string, but about 30 sources in 8e6 have 15 to 18, and every layer waits for them.

## What each change gains

| Change | `hubbard`, 4.4e8 terms | periodic, 2.1e8 stored terms |
|---|---|---|
| Links instead of term ids, messages only to neighbors, no message thread | | 83 s; 23 bytes for each pair |
| Rounded addends | 25 s; 5.9 bytes, 3,800 phases | 57 s; 8.2 bytes |
| Correct busy times for the planner, on idle machines | | 37-44 s; 4,400-4,900 phases |
| One phase for each gate | 13.5-15.6 s; 6.4 bytes, 2,100 phases | 30-31 s; 9.4 bytes, 2,700 phases |

**Links.** A request named its partner by the owner's term id. Freeing slots then needed a bitmap of all slots at every other worker,
190 MB from each at 1e8 terms on 16 workers. Now both sides number a shard's announcements, and the next step refers to that number,
mostly in four bits. No worker knows another's ids. The receiver keeps the slots of its links.

**Rounding.** An addend is rounded to a power of two between cutoff/64 and cutoff/32, so a value fits one byte. It gained 1.45x at
first. With one phase for each gate, alternating runs of the periodic job at 7.8e8 stored terms took 88, 103 and 109 s with it, and 148, 129 and
151 s without: 1.42x, above the 1.3x that a change of the arithmetic has to gain. At 2.1e8 stored terms it then gained nothing (36-46 s against
35-38). It applies to local pairs too. The test of one step allows 1% in the term count
and 0.1% in the truncated norm; whole runs differ by 0.3% in their pairs. The last value of the periodic job moved by 1.2e-3, and that
of `hubbard` by 4.6e-3 between two starts of the rounding, as it does when the cutoff changes by 0.1%. Rounding starts only when the
skipped norm is large, since its noise in the norm has either sign. Exact addends remain for smaller operators, in the same code.

**One phase for each gate.** A source had to wait for its reply before its next request. But a reply that is not announced is below
the branch cutoff, so the next value is known within branch_cutoff / (1 - sine). A worker announces from that bound one gate early, and
both ends then send at once. The announcements are a superset, so the bits are those of one worker. It costs 10-15% more bytes.

**Batches.** With one batch instead of two to four in flight, the periodic job took 52 s instead of 44, and `hubbard` 15.5 instead of 14.6.
Crossing shards of 32,768, 131,072 and 524,288 terms gave 35.7, 30.7 and 35.8 s.

## What failed

**Delaying the shards of short strings** (commit 36e9f11). In a trace of a late layer, the second half of the phases took 110 of 340 ms
and had almost no work. So I hashed strings into shards by length and started the short ones in later phases. One pair of runs
showed 12% less time in crossing groups. A paired test, which rotated four variants through the repetitions of four runs, showed none:

| Seconds in crossing groups | With delays | Without |
|---|---|---|
| Up to 4 batches | 27.5 | 27.0 |
| Up to 2 batches | 27.6 | 26.9 |

A probable cause is that the late phases then carry data in several batches, while an empty phase is the cheapest.

## Considered and not built

- **Deferring a reply to the end of the layer** also halves the phases, but adds norm of the order of the truncated norm.
- **Iterating a whole group from guessed inputs** converges exactly, thanks to the rounding, but by my estimate only in eight round trips.
- **Bounds for a whole layer**, as in the halo, would list 2 to 4 times the pairs at the night's angles.
- **Crossing gates for each component** instead of each map: the longest strings touch nearly all label bits, so the phases stay.
- **A source's key once for each peer** instead of its partners' keys: a source has about two pairs for each peer, and the receiver would
  repeat its key arithmetic. Keys are still about half of the bytes.
- **Keeping caches through a move.** A move costs one step with keys, and the planner now moves early and rarely.

## Against the targets

With that fault, single runs of about 1e9 terms took 107 s on one machine and 58 s on eight for the quench (1.8x), and 125 s and 30-46 s for the
periodic job (2.7-4.2x; the single machine was disturbed). The target is 4x. `hubbard` took 13.5-19 s, and the halo 11 s. Phases bind: 2,100
to 3,900 of them, against 4 to 15 s of computing. Two and four machines were not measured. Fewer batches from 16 peers on follow from the cost of a
message, and were not measured either.
