# The cost of a save and of a failure

In a full-size night the largest job twice lost 7 to 8 minutes, because one costly save had used up the 8% budget. The
target: a failure repeats at most 60 s or one step, at a cost under 5%. [checkpoint-files.md](checkpoint-files.md) has
the earlier design. Figures on separate machines are from five virtual machines of 8 EPYC cores, whose network is a
software tunnel on the same cores. They are single runs unless a range is given.

## What a save costs

The night's quench with about 3e7 stored terms on each of five machines, all of them members. Steps take 0.5 to 0.7 s.

| Variant | MiB for each member | Blocked, slowest member | Until the commit |
|---|---|---|---|
| Term records, as before; layer 240, layer 320 | 214-309, 479-614 | 0.23 s, 0.52 s | 8.8 s, unfinished after 9.6 s |
| Packed (chosen) | 109-182, 254-335 | 0.38 s, 0.59 s | 4.3 s, 8.3 s |
| Packed from a snapshot in memory, 8 threads at the lowest priority | 107-161, 219-395 | 0.10 s, 0.63 s | 5.0 s, unfinished after 8.3 s |
| The same with 2 threads at the engine's priority | 112-155, 252-340 | 0.08 s, 0.38 s | 5.1 s, unfinished after 8.9 s |

The copy binds: about 40 MB/s for each machine while it computes, sends and receives. It slows the steps by about 1.3 s in
all, so the blocking time is a third of the cost. Without packing, the disk (1.2 GB/s) sets the blocking time.

**A snapshot in memory** was a throwaway patch: export records into strings, then pack and write them in the background.
Its page faults take almost as long as packing does. It gains 0 to 0.3 s for each save, at most 0.6% of a 50 s interval,
needs 21 more bytes for each stored term, and delays the commit. It was dropped. Syncing and copying overlap with the
steps as before, and on a slow disk the page cache is the snapshot. **Copying while the file is written** could advance
the commit only by the blocking time, 0.6 of 8.3 s, and was not built.

### Yielding to the exchange

| Copy | First two steps after layer 240 (0.69 and 0.58 s without a save) | Until the commit |
|---|---|---|
| Receive window of 256 KiB (kept) | 0.81, 0.84 s | 4.3 s |
| Unlimited | 1.38, 1.15 s | 5.0 s |
| 64 KiB | 0.74, 0.69 s | 10.1 s |
| Paced at 25 MB/s | 0.73, 0.69 s | 7.2 s |
| 256 KiB, copy threads at the lowest priority | 0.89, 0.82 s | 5.0 s |

A slower copy disturbs each step less and more steps in all; one run each cannot rank the sums, and a later
commit adds to the work at risk. In five of these eight runs with saves, the uneven slowdown also made the balancer of that day
move terms for 1 to 4 s, which cost more than the save.

## Fewer bytes

Bytes for each stored term, on late operators of the night's families with 1 to 8 million stored terms.

| | Quench | Periodic | Floquet | Gradient |
|---|---|---|---|---|
| Term records | 20.9 | 20.0 | 23.6 | 31.7 |
| zstd level -1 on them | 17.2 | 18.1 | 17.8 | 23.3 |
| Differences of modes, shared prefixes, byte planes, each with its own Huffman code | 12.6 | 12.6 | 11.6 | 18.2 |
| The same, sorted by four modes within 512 KiB (chosen, with 1 MiB) | 11.6 | 11.4 | 10.1 | 16.6 |
| Sorted within 2 MiB | 11.4 | 11.1 | 10.0 | 16.3 |
| Sorted by all modes within 2 million terms | 10.0 | 9.7 | 8.3 | 15.1 |
| The columns alone | 7.0 | 7.0 | 6.8 | 14.1 |

Packing takes 70 to 100 ns for each term on a loaded machine (sort 15, split 45, zstd 30), and unpacking 40 to 55 ns.
Prefetching the sorted records took the split from 64-80 ns to 45. The smallest match table of zstd saves 40% of its time
and costs at most 1%. Large sorts would need 100 MB for each thread.

**Changed coefficients and new keys.** Between two saves a tenth of the run or one step apart, no sampled coefficient of
any family kept its bits, and the XOR of the old and the new one had 52 to 60 significant bits. 78 to 96% of the keys were
old. So a differential save would need 7.2 to 8 bytes instead of 11.5 at best, and more in the growth phase, where saves are
made. It would need stable term positions, which compaction, moves and streamed rounds all destroy, and a restore would
read a chain of files. It was not built. It is the remaining gain, of at most a third.

## The schedule

The work at risk is the time since the last *committed* save began, so the interval has to leave room for the copy. The old
60 s did not. The schedule now predicts the commit time and the cost from the last save, scaled by the stored terms.

60 s and 5% are both possible only while a save costs at most 3 s. These two numbers are Young's optimum for one failure in
600 s, so a costlier save follows that rule, sqrt(2 x cost x 600 s): a save of 10 s comes every 110 s at 9%, where the
budget allowed it only after 250 to 625 s. A save costs about 65 ns for each stored term of a member on this network, so both
limits hold up to about 5e7 stored terms for each member.

The first version of this rule failed in a full-size night: the three largest runs went 98 to 150 s without a commit. Its
worker logs were not kept; the causes below are from its timeline, and from a run on four machines.

- A growing operator's save gets costlier as fast as time passes, so the interval was never reached. Now a save that the
  60 s need is also made while all saves together stay within 5% of the elapsed time plus the next minute.
- A Floquet run missed its interval by 6 s, before a step of 54 s. Now the nearer step boundary is chosen.
- The cache rebuild after a move during a copy counted as cost, and was scaled up fourfold. Such steps are now left out, and
  the factor is at most 2.

In the tests' model of that night's quench (1.2e8 stored terms for each member, a copy of 28 s), at most 85 s are now at
risk, at a cost of 4%. The copy's duration is the cause of the remaining miss.

Before these three changes, a quench with 5e7 stored terms on each of four machines and one idle machine took 48.7, 68.8
and 66.8 s with default saves, and 51.5, 60.5 and 58.8 s without, alternately. The hosts were shared with a full-size
night, and the noise exceeds the cost that is to be measured. Saves blocked for 0.6 to 1.8% of the time, and 34 to 53 s were at risk.

## Restoring

Rank i used to read file i, also over the network, on one thread. Now files are matched to members that hold them, and
all threads import. The balancer then gives each partition to the member that has it. Copies go to idle workers first, so
the replacement of a lost member often has its file already.

| Power loss, four members and one idle machine | Largest file | Import | Planning and moving after it | Result |
|---|---|---|---|---|
| Of one member, during a copy | 430 MiB | 0.8-1.5 s, all local | 3.5 s | identical |
| Of all five; one member never returned | 845 MiB | 2.0-3.4 s, all local | 4.6 s | identical |

Chunks are not indexed by partition. A whole file has whole partitions already. Only the file of a lost member that is not
replaced is split, among at most about ten readers, and its terms then cross the network twice. An index would need a buffer
for each partition and thread in every save.
