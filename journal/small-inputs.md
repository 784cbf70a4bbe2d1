# Small inputs

## Problem

Every job should run at 0.95x the speed of 0.2.0 (09dfcf8) or better. With `benchmarks.compare --small`, 34befef had 0.57x
for `large_observable` and 0.61x for `swap_network` and `hubbard_chain`. These runs take 8 to 200 ms, so parsing, compiling
and starting threads count.

## Instructions

Millions of instructions under Callgrind, on one thread. No change alters a result bit.

| Job | 0.2.0 | 34befef | Now |
|---|---|---|---|
| `swap_network` | 1,155 | 1,817 | 1,258 |
| `large_observable` | 516 | 1,219 | 555 |
| `hubbard_periodic` | 200 | 262 | 198 |
| `hubbard_coarse` (25 terms) | 37 | 74 | 59 |

The changes were made together. Each row counts the functions that the change affects.

| Change | Job | Before | After |
|---|---|---|---|
| The first symmetry search bounds the order for streamed orbits, which saves the second; rows of two variables are reduced in place | `hubbard_coarse`, path selection | 26 | 14 |
| Coset hashes and one uncancelled branch rule out conserved terms before any remainder is computed | `large_observable`, remainders | 412 | 0 |
| Long tableau products accumulate in dense blocks | `hubbard_periodic`, products | 46 | 22 |
| Delimiters and indices skip the general lexer | `swap_network`, parser | 485 | 326 |
| An operand such as `q[3]` is one operation, and a gate call allocates no argument lists | `swap_network`, interpreter | 614 | 418 |
| Frames are compared only at candidate sweeps; quarter turns need no division; one-block products are inline | `swap_network`, planning | 525 | 375 |

Coset hashes alone gained nothing: I had assumed that random terms lie in one coset or in very many, and they lie in a few.
Dense accumulation was slower for generators of two factors (116 against 78), so those keep the sparse product.

## Threads

Small orbit jobs were slower on 32 threads than on one: `hubbard_chain` took 34 against 18 ms, and `strong_disorder` 61
against 36. Passes that split their work by shards started all threads for 3,500 stored terms.

- Minimum sizes for single passes had been tried before, and missed these.
- Up to 16,384 stored terms, the pool ran tasks alone for 200 us and extrapolated their time. The two jobs then took 20
  and 36 ms. But the first task of an indexed round takes all its work, so the pool ran it alone and then started 24 threads
  for nothing. `weight_limit` rose from 21 to 30 ms. The size came from the number of blocks, which the many buckets of a growing
  streamed operator inflate.
- Chosen: the same for orbit and streamed rounds only, by the term count, without timing the first task, and with the square
  root rule for threads that start one after another.

## Against the target

Speed relative to 0.2.0 on an idle 32-core machine with 32 threads: medians of alternating runs, for about a second for each
job. 33b96f4 has the changes of the first section. dd442c6 adds the second thread rule, and more buckets for growing streamed
operators; its host was noisier. The chosen rule was not timed on that machine. On a loaded one, it cut the processor time
of `heisenberg` from 39 to 15 ms (0.2.0: 12), and that of `floquet` from 89 to 34 (47).

| Job | 33b96f4, one thread | 33b96f4 | dd442c6 |
|---|---|---|---|
| `hubbard_chain` | 1.12 | 0.59 | 0.89 |
| `strong_disorder` | 1.41 | 0.68 | 1.14 |
| `quench_large_step` | 1.20 | 0.82 | 1.07 |
| `periodic` | 1.20 | 1.12 | 0.85 |
| `ansatz` | 1.49 | 1.05 | 1.05 |
| `large_observable` | 1.16 | 0.99 | 0.89; 1.50 at full size |
| `swap_network` | 0.85 | 0.82 | 0.84 |
| `hubbard_periodic` | 0.87 | 0.84 | 0.86 |
| `hubbard_coarse` | 0.75 | 0.79 | 0.73 |
| `long_range` | 0.86 | 0.79 | 0.80 |
| `disorder` | 0.98 | 0.81 | 0.76 |
| `gradient_12x12` | 1.15 | 0.69 | 0.72 |
| `heisenberg`, with all branches | 0.89, 1.09 | 0.95, 1.31 | 0.59, 0.72 |
| `weight_limit`, `noisy_ising` | 0.98, 1.06 | 0.96, 1.03 | 0.64, 0.90 |
| `floquet`, `hubbard_sweep_6x6` | 1.40, not run | 1.19, 1.05 | 0.89, 0.85 |

The other 15 workloads had 0.95 to 1.56 at dd442c6. What remains:

- `hubbard_coarse`, `hubbard_periodic` and `gradient_12x12` search for symmetries and build the group's tables on one thread,
  which 0.2.0 did not do. That is 20 of the 59 million instructions of the first. The search cannot be skipped for a small
  operator, since its size is unknown when the group is chosen, and the group determines the bits.
- `swap_network` reads 2.8 MB of OpenQASM through the interpreter of OpenQASM 3, with 60% of its instructions. A second pass
  over its Clifford gates, to position the sweeps, takes 10%.
- `long_range` spends 94% of its instructions in streamed rounds, and 55% in their branch test.
