# Checkpoint files

## No snapshot in memory

A copy of the operator would double the memory. Instead the job stands still while the engine's threads write chunks to
a file; syncing and copying overlap with the next steps.

## Records with their own checksums

One checksum for a whole file would be simpler, but a restore would have to read a file twice or import unverified terms.
With records, a reader continues in the other copy where one fails, and a file can be split. Splitting matters: 4 files on
3 survivors would otherwise put half of the operator on one of them before any term can move.

## Compression

zstd on 1 MiB chunks of 3-4 million terms, one run on a loaded machine. Bytes per term, and nanoseconds per term to
compress.

| Workload | Raw | Level -20 | Level -5 | Level -1 | Level 1 |
|---|---|---|---|---|---|
| `hubbard` | 18.2 | 18.2, 9 ns | 17.1, 26 ns | 15.4, 57 ns | 15.3, 77 ns |
| `ising` | 22.2 | 21.0, 28 ns | 16.2, 73 ns | 14.4, 96 ns | 14.1, 118 ns |
| `heisenberg` | 17.3 | 16.7, 25 ns | 14.3, 49 ns | 13.2, 75 ns | 12.3, 67 ns |

The first version always used level 1. But coefficients are incompressible, so it saves only 16-36%, and it would be most
of the standstill. It pays only where the disk binds: 100 million Hubbard terms in two copies and two generations take
7.3 GB raw and 6.1 GB compressed. So the level follows the free disk space. Both levels give zstd frames, and readers need
no second path. Sorted, delta-coded keys would save more, and are untried.

On a late `hubbard` operator (21.2 bytes raw), level -1 gave 16.5 bytes in 64 ns and level 1 gave 16.5 in 87 ns, so terms
now use level -1. Keys apart from byte planes of the coefficients gave 15.4 bytes in 58 ns: 6% is too little for a new
format.

## The standstill: page cache or direct writes

In the full-size run a save of 1.8 GB blocked for 4.5 s on the median worker, but one that directly followed a deletion
took 1.0 s. The cause is the first touch of page cache memory, which a virtual machine has to get from its host, one page
at a time and under the file's lock. 1,000 MiB from 4 threads on one of those machines, one run each:

| Method | Seconds |
|---|---|
| `write`, into memory that was never used | 3.93 |
| `write`, just after a deletion | 0.35 |
| Read the sparse range first, to fault its pages in parallel | 1.73 |
| `mmap` | 3.50 |
| `O_DIRECT` | 0.34, 0.31 |

On a slow disk and physical memory the order is the reverse. So the writer times both methods on blocks of 4 MiB, and
spends 5% of its time on the slower one. Copies use the same writer, and readers release the pages behind them. What
remains of the standstill is mostly compression.

## The copy

Steps were slower during a copy, and their busy time rose too: the tunnel and TLS take the same cores. Between two idle
machines, an echo of 300 KB took 5-6 ms, 5-21 ms beside an unlimited copy, and 5-9 ms beside one with a window of 64 KiB.
A fixed rate of 30 MB/s did as well as that window, but would not suit another network.

Six jobs on 8 machines of 4 cores (3.4e8 terms) then rotated three windows among their saves. The slowdown is the time
of the steps during a copy, less that of as many neighboring steps:

| Window | Saves | Slowdown, mean and range | Seconds to the commit of layer 300 |
|---|---|---|---|
| Unlimited | 8 | 3.4 s, 0.1 to 6.9 | 20, 20 |
| 256 KiB | 6 | 1.8 s, 0.2 to 4.6 | 18, 23 |
| 64 KiB | 6 | 0.1 s, -2.8 to 4.8 | 34, 38 |

The ranges overlap, and the neighbors of a long copy are a poor reference. 256 KiB was chosen since it delays no commit.
Other partners and pausing a copy during exchanges were not tried.

## The interval

The first schedule compared the last save's cost with the last interval. It had four faults:

- Each member saw only its own standstill, and the fastest one triggered the next save.
- A move of terms during a copy counted as the copy's cost.
- With saves back to back there was no undisturbed step to compare with. A `hubbard` step gets cheaper for each term, so
  the old reference hid the whole slowdown.
- It saved one step before the end, and that copy never finished.

Now the sum of all costs, with the next save predicted from the mean for each term, must stay under 8% of the elapsed
time, and one undisturbed step separates two saves.

## Saves around moves of terms

A save is not collective; each member writes what it owns. If one member repeated a failed save after terms had moved, the
parts would overlap. So a step is saved at most once in an epoch, except for the final operator, after which nothing moves.
