# The exchange of orbit rounds

## Problem

Round groups sent every member of a shard to one worker: `hubbard` at cutoff 3.5e-6 took 24 s on one machine and 32 s on eight.
A halo exchange for them (commit eee5aea) took 11 s, but it needs the pairs before a group starts, which the rule of single gates does not give.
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

## The first version against the targets

With that fault, single runs of about 1e9 terms took 107 s on one machine and 58 s on eight for the quench (1.8x), and 125 s and 30-46 s for the
periodic job (2.7-4.2x; the single machine was disturbed). The target is 4x. `hubbard` took 13.5-19 s, and the halo 11 s. Phases bind: 2,100
to 3,900 of them, against 4 to 15 s of computing. Two and four machines were not measured. Fewer batches from 16 peers on follow from the cost of a
message, and were not measured either.

## Independent batches

The runs below used a driver with the real transport and TLS on eight 8-core machines, without checkpoints. The kernels and the planner
changed during them. The network's latency varied twofold within minutes: `hubbard` took 11.8 to 18.8 s with one binary. So settings were
compared in *paired* runs, which rotate them from step to step. All runs of a job gave one digest, that of 34befef.

### Where the time went

At 34befef, the periodic job of 4e8 terms took 28.6 s. Crossing groups took 22.0 s of it and computed for 3.7; planning and moves
took 2.2 s, local groups 1.9, and reductions 0.9. The tunnel took a tenth of the processor time.

A layer takes two stages more than its longest source has modes at crossing gates: 10 to 19, whatever its angle. The next-nearest
hopping groups have 1% of the pairs and 128 of a repetition's 228 stages. A nearly empty stage takes 3.5-4 ms, and one exchange of 10 bytes
with seven peers 2.2-3.9 ms. A machine moves 90-130 MB/s to seven peers, and 60-70 over one connection. So the roofline of the crossing groups is:

| Job | Slowest worker's computing | Stages at 3.5 ms | Bytes at 100 MB/s, before and now | Measured, before and now |
|---|---|---|---|---|
| `hubbard`, 4.4e8 | 3 s | 7 s | 1.2, 0.8 s | 13.9; 8.2-14.1 s |
| periodic, 1.5e9 | about 15 s | 9-13 s | 6.2, 3.6 s | 29.2; 22.8-30.2 s |
| disordered, 1.5e9 | about 17 s | 5-6 s | 6.8, 3.2 s | 31.1; 19.4-28.2 s |

### Attempts

Whole runs of 1.5e9 terms, in seconds. Each figure is one run; those of the last row include paired runs.

| Version | periodic | disordered | open quench |
|---|---|---|---|
| 34befef: phases of up to four batches | 43.4 | 49.9 | 44.7 |
| 1. Independent batches, messages in cycles | 54.0 | 46.2 | 54.8 |
| 2. With bit streams and later shard splits | 40.0 | 43.1 | 43.2 |
| 3. With messages that do not wait for the peers | 33.6, 42.7, 46.8 | 31.7, 36.1, 46.7 | 33.7, 36.4, 41.8 |

1. **Cycles failed.** A separate thread sent all finished stages to each peer and then received one message from each. That needed no change
   of the transport, and was 1.3x faster than full lock-step in a paired run. But a cycle lasts as long as its largest message, so machines
   moved only 30-40 MB/s, and the old phases had kept several batches in transit. I compared it with them too late.
2. **Bit streams** take 1.8x fewer bytes (23 to 13 MB, and 642 to 358). In a sample, 74% of the link distances were 0, half of the value
   bytes were one symbol, and estimates had 5.4 bits of entropy beside their sign. A code of the gaps between modes would save another 9% by
   my estimate, but the Elias-Fano code existed. A shard split discards the links and doubled two steps' bytes, so shards now grow eightfold first.
3. **A worker sends after a short delay and waits for any peer.** Paired runs, in ms for each sequential stage:

| Setting | Job | Values | ms |
|---|---|---|---|
| Batches | `hubbard` | 1, 8 | 5.2, 4.1 |
| Batches | quench, 1.5e9 | 8, 32 | 14.7, 13.0 |
| Send delay in ms | disordered, 1.5e9 | 0.5, 1.5, 4, 10 | 13.9, 14.7, 15.2, 16.5 |
| Stages expected for each depth class | quench, 1.5e9 | 2, 6 | 10.7, 11.2 |
| Pause of an idle sender (removed) | quench, 1.5e9 | with, without | 10.7, 10.2 |
| Smallest stripe in kB (unchanged) | quench, 1.5e9 | 32, 256; and 32, 12 | 13.0, 14.3; and 10.7, 11.4 |

The send delay grows below eight threads. That follows one run on 16 x 2 cores, which took 59 s instead of 38-48 with 250-300 sends in a step;
the longer delay itself was not measured.

**Depth classes** cannot be rotated within a run, so their evidence is weak. Without them, one run of `hubbard` took 9.3 ms for each stage instead of
4.2-7.1, and one of the large disordered job was no slower.

`TCP_CORK`, Reno, 4 MB socket buffers, a retransmission timeout of 20 ms, spinning for 5 ms and seven threads instead of eight gained nothing, and Cubic lost.
Running the local gates between two crossing ones without a stage of their own would save about two stages of 18, and was not built.

**Memory.** Passes guessed the state of the open shards before a group had crossed, and a job of 60 MiB was refused on two workers of 66 MiB.
Now each worker opens batches by its measured state, and that job finishes.

### Against the targets

Seconds at 4e8 terms, single runs. The machines' speeds differ twofold.

| Job | 1 machine | 2 | 4 | 8 | 8 at 34befef |
|---|---|---|---|---|---|
| periodic | 27.0, 29.4 | 20.0 | 17.1 | 15.3 | 28.6 |
| disordered | 28.1, 29.9 | 19.1 | 15.2 | 10.7 | 14.8 |
| open quench | 13.1, 27.3 | 20.1 | 14.4 | 15.8 | |
| `hubbard` | 11.7, 13.2 | 14.0 | 11.1 | 15.1, 17.8 | 17.6 |

The three attempts above were made for each of these targets, and each stays missed.

- **1.4x, 2.4x and 4x:** 1.0-1.5x, 1.4-1.9x and 1.3-2.7x. On eight machines, 900 to 1,800 sequential stages take 6.6-11.8 s, and a worker is
  busy for 4.4-4.7 s of the whole run.
- **The halo's 11 s:** 1,950 stages take 7 s even if they are empty. The halo had about ten messages in a group instead of 38.
- **Four local workers within 1.3x:** 1.75-2.3x, with two threads each. They take 1.6-2.0x the processor time, in a flat profile, and the slowest is
  busy 1.1-1.3x as long as the mean.
- **45 s on 64 machines:** one run on 64 x 8 cores was stopped unfinished after 75 s. Its steps 24 to 35 took 0.6-1.5 s with 20-90 ms of work, and half of
  their pairs crossed. Four send policies did not differ.

Fewer stages need either maps under which fewer layers cross, or a rule that does not order the gates of a layer, which changes the bits.
