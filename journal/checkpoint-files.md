# Checkpoint files

## No snapshot in memory

A copy of the operator would double the memory. Instead the job stands still while the engine's threads write chunks to
the page cache; syncing and copying overlap with the next steps. By default the interval grows until the standstill is at
most 5% of it.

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

## Saves around moves of terms

A save is not collective; each member writes what it owns. If one member repeated a failed save after terms had moved, the
parts would overlap. So a step is saved at most once in an epoch, except for the final operator, after which nothing moves.
