# Kernel tuning

"Idle" is a 32-thread AMD EPYC (Zen 5) virtual machine with nothing else running, three runs. "Loaded" is the same type
of machine at a load average of 25-150, single runs, in processor seconds; those figures vary by 15%.

## The machine

Loaded, one thread, 2 GB with transparent huge pages: a dependent random read takes 294 ns, independent reads 40 ns,
and a loop of only prefetches 12 ns. At 128 MB the same loops take 214, 18 and 3.7 ns. First-touch faults run at
0.3-0.7 GB/s. The growth with size suggests that the host maps the guest with small pages, so that each random access is
also a nested page walk.

## Steps

| Commit | Change | `hubbard`, idle | Other evidence |
|---|---|---|---|
| d934d91 | first version: each term runs through all operations in turn | 15.4 s (14.8-15.5) | cutoff 3e-5, loaded: 45-50 s |
| 38f5eb8 | keys in batches of 32, transposed fold, working prefetches | 10.7 s (10.5-10.8) | 23.9 s |
| 699becf | one lookup for each pair, batches of 64 pairs | 9.6 s (9.6-10.6) | 15.7 s; `ising` idle 6.0 to 4.6 s |
| 81b77ca | lanes of 320 in place of 1,024, 7-bit counters, faster index growth | 9.3 s (9.1-9.5) | |
| 5e8acb1 | two batches in a pipeline, lanes of 640, prefetched levels | 8.6 s (8.6-9.3) | loaded: 197 to 170 s for the first two |

Parts of the second row, from loaded profiles at cutoff 3e-5:

- **Deleted prefetches.** GCC 12 treats a function that only calls `__builtin_prefetch` as pure and drops the call.
  Hashing the candidates fell from 4.7 to 1.0 s with volatile assembly. The profile showed 80% on one load, and I first
  blamed store forwarding.
- **Fold.** XOR of 13 table rows for each term took 55 ns, five times my estimate: a chain of about 120 cycles in 250
  instructions leaves nothing to overlap. Transposing the block took it from 13.6 to 5.5 s, and a tighter scatter loop
  later to 3.4 s.
- **Activation** in stages over 32 keys: 13.2 to 4.1 s.
- **Lookups** with prefetches in their own loops, and keys loaded without a masked load that spans a second cache line:
  13.2 to 7.8 s, product keys included.

## Guesses that gave nothing

- Lane sizes of 256, 512, 1,024 and 2,048 candidates differ by less than the noise at cutoff 3e-5.
- I expected the second rewrite to halve the time, from instruction counts. It gave 10% idle: with all 32 threads
  waiting on page walks, the same job takes 280 processor seconds, against 190 when it shares the machine with compilers.

## Short rounds

`hubbard_by_site` (128 qubits, gates listed site by site) was slower than monoprop: 11.6 against 7.3 s on one loaded
thread. Half of the time built gate masks from 64 table rows for candidates that had no gate in the round. Three changes
together took it from 56 to 22 processor seconds and from 52 to 37 bytes per term: an exact filter for rounds of at most
48 gates, skipping zero groups of dense keys, and sparse keys for Majorana bases above 64 qubits. I did not time them
apart.

## Not built

- Remembering each term's attenuation for repeated windows would save about a tenth of the time, and cost a byte per
  term where the 40-byte limit has none left.
- `long_range` spends 40% on testing weak gates that fail. Terms could sleep until their next strong gate.
- A dense butterfly path for large angles. With folds after every round, `heisenberg` spends its time on insertion and
  page faults, not on lookups, and its classes are sparse.

The tag `baseline` is 676d76c, the first commit that ran a job on a cluster from start to finish. It already has the
second row of the table of steps.

## Lazy against eager cosines

With `kMaxModeAttenuation` set to 0, every round is folded at once. At f275741, idle, three alternating runs: `hubbard`
takes 14.8 s (13.9-14.9) eagerly and 9.0 s (8.7-9.1) lazily; `hubbard_converged` takes 3.17 s (3.05-3.23) and 2.96 s
(2.94-2.99). Lazy cosines stay for small angles. The threshold itself is untuned.
