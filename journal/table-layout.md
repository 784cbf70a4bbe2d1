# Table layout and the dense path

## Problem

A lookup takes two random accesses: a bucket of the index, and then the term's slot in the block store. With large
angles most terms branch, and `heisenberg` spent about a third of its time on building the index, inserting into it and
erasing from it. Both alternatives had been rejected on paper, so I built them. Each passed the engine and reference
tests, and gave the same `points` as the block store on every workload below.

## Open addressing (15780c1, removed by 55bb03d)

Keys and coefficients lie in one linearly probed table for each size class, at a load of 0.5 to 0.75. Threads claim
slots in the occupancy bitmap, a marker in the coefficient hides a half-written key, and erased terms leave tombstones.
Growth moves every term, so the candidates and the lanes get new ids from a forwarding array; the old table is released
while the new one fills. Amplitude damping kept the bucket index.

## Dense path (67c0a17, removed by 7e8428a)

Candidate selection is bypassed. A lane takes all terms of its classes and looks partners up in an index of its own,
which fits the L2 cache, so the shared index is neither built nor updated. "Always" does so in every round; "at 30%"
when that fraction of the terms are candidates. I did not build butterflies over an array of 2^k coefficients for each
class: the prototype found about 3 terms in 256 positions, and the truncation rule tests each pair anyway.

## Figures

An idle virtual machine with 32 AMD EPYC processors and AVX2, all variants on ceb99fb. Median and range of three
alternating runs in seconds, and peak resident bytes per term.

| Workload | Block store | Open addressing | Dense, always | Dense at 30% |
|---|---|---|---|---|
| `hubbard` | 7.91 (7.61-8.44), 39.7 | 12.3 (11.6-12.6), 63.7 | not run | not run |
| `hubbard` at 5e-5 | 0.492 (0.490-0.506), 50 | 0.988 (0.973-0.994), 117 | 2.58 (2.51-2.64), 110 | 0.515 (0.496-0.535), 50 |
| `ansatz` | 1.66 (1.65-1.66), 56 | 2.39 (2.37-2.39), 78 | 2.14 (2.12-2.14), 53 | 1.82 (1.74-1.84), 60 |
| `heisenberg` | 0.505 (0.486-0.543), 39 | 0.920 (0.888-1.03), 65 | 0.663 (0.663-0.672), 40 | 0.546 (0.543-0.555), 38 |
| `kicked_ising` | 0.230 (0.222-0.235), 57 | 0.953 (0.841-1.14), 127 | 0.212 (0.204-0.219), 56 | 0.208 (0.204-0.218), 56 |
| `hubbard_chain` | 1.29 (1.29-1.34), 45 | 1.84 (1.78-1.86), 73 | 1.88 (1.84-1.92), 58 | 1.43 (1.41-1.50), 58 |
| `disorder` | 0.852 (0.824-0.853), 45 | 1.21 (1.19-1.33), 52 | 1.27 (1.26-1.30), 46 | 0.838 (0.835-0.850), 46 |
| `ising` at 5e-7 | 0.881 (0.876-0.891), 69 | 1.50 (1.47-1.55), 85 | 0.947 (0.937-0.986), 72 | 0.946 (0.921-0.961), 73 |
| `long_range` | 1.66 (1.62-1.66), 56 | 2.25 (2.22-2.31), 80 | 1.93 (1.91-1.94), 58 | 1.91 (1.91-1.93), 58 |
| `large_observable` | 0.336 (0.321-0.337), 51 | 0.494 (0.491-0.533), 93 | 0.311 (0.304-0.337), 47 | 0.309 (0.302-0.312), 46 |

A threshold of 10% was slower than 30% on five of these workloads and equal on the others.

## Choice

The block store stays.

- Open addressing saves little on lookups, because the prefetches already overlap the two accesses and probing adds
  mispredicted branches. Folds read the free slots too and took about twice as long, and each growth faults in and copies
  whole terms instead of 4-byte ids. `kicked_ising` rehashes after every basis change.
- The dense path reads every term at random once a round, which costs what the shared index did. On 6 threads of a loaded
  machine it seemed to win on `ansatz` (5.2 against 6.1 s), and I expected 32 threads to widen that. They reversed it.
  Its gains of 8-10% on two workloads do not pay for a switch.
