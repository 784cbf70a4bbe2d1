# Kernel tuning

"Idle" is a 32-thread AMD EPYC virtual machine with nothing else running, three runs. "Loaded" is a Zen 5 one at a load
average of 25-150, single runs, in processor seconds; those figures vary by 15%.

I first took the idle machine for Zen 5 too. A later profile there showed only AVX2 kernels, and `lscpu` gave Zen 3. So
the early tuning looked at AVX-512 profiles while the reported times were probably all AVX2, and the first comparison of
the two sets (2.32 against 2.40 s) very likely timed the same code twice. The benchmark now skips a set that the
processor lacks.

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

The tag `baseline` is 676d76c, the first commit that ran a job on a cluster from start to finish. It already has the
second row of the table of steps.

## Factor codes and side-by-side products

Idle (Zen 3), three alternating runs. The last row also has the smaller spare room of a large index.

| Commit | Change | `hubbard`, 32 threads | Bytes per term | `hubbard_coarse`, one thread |
|---|---|---|---|---|
| 7315420 | | 8.57 s (8.39-9.37) | 39.8 | 1.57 s (1.53-1.68) |
| afbefee | factor codes | 8.06 s (8.00-8.15) | 40.8 | 1.17 s (1.13-1.19) |
| b56d65c | side-by-side products | 7.87 s (7.70-7.97) | 40.8 | 1.06 s (1.02-1.08) |
| be7b6e3 | whole-vector loads of fields | 7.72 s (7.56-7.96) | 39.3 | 0.988 s (0.981-1.00) |

- **Factor codes.** Folds were 24% of `hubbard` and 29% on one thread, mostly for transposing keys whose factor had not
  changed since the last step. I had rejected a cache for its byte per term. But a Hubbard job adds about 3% new terms in a
  step, its factors fit 255 codes for each size class, and its index had grown by half three steps before the end, when
  the operator grew by 0.3% a step. Less spare room pays for the byte.
- **A regression.** The codes first lay in small pages that the fold read and then wrote. Each page faulted twice, and
  the second fault interrupted all threads: `hubbard_compiled` went from 0.505 to 0.704 s and `hubbard_converged` from
  2.81 to 3.27 s. Six threads had shown nothing. The pages are huge and populated before the fold since
  e726441. Against 7315420 in a later measurement: `hubbard` 7.34 s (7.22-7.75) for 9.17 s (8.78-9.83), `hubbard_converged`
  2.70 for 2.88, `hubbard_coarse` 0.146 for 0.171, `hubbard_compiled` 0.489 for 0.528, and `ising` 4.09 for 4.29.
- **Side-by-side products.** Toggling the modes of one key took about 25 ns with AVX2 and 10 ns with AVX-512, a chain of
  shuffles across the vector. With one field of 16 or 32 keys in each vector it takes about 14 and 8 ns, loading the keys
  included, and needs no intrinsics.
- **Whole-vector loads.** With AVX2, GCC copied a key's 64 bytes of fields in 16-byte pieces, and the 32-byte load that
  followed stalled.

The profile is flat now. On `hubbard` no function but the lookup loop (21%) has more than 9%.

## Weak gates

`long_range` makes 2.05e9 branch tests for 1.2e8 branches, at 7 ns each, because a term that can branch at the round's
strongest gate is tested at all of its gates, 53 on average. That is 44% of its time. Nothing below helped.

- Computing signatures only for the sources that need them: 42.2% to 40.9% of the profile, and 7.4% to 8.0% on
  `hubbard_coarse`. Not kept.
- Writing gate lists in pairs without AVX-512, to avoid mispredicted loop exits: no change in either profile.
- The dense path ([table-layout.md](table-layout.md)): 15% slower.
- On paper only: letting a term sleep until its next strong gate. Any branch into it would have to wake it, at about
  100 ns for each of some 5e7 such branches, and the crossing kernel would need the same rule. Letting a whole class
  sleep is simple, but a class there is all strings with one set of Y and Z factors, and I expect the large classes,
  which have most of the tests, to hold a term that branches at nearly every gate.

## Lazy against eager cosines

With `kMaxModeAttenuation` set to 0, every round is folded at once. At f275741, idle, three alternating runs: `hubbard`
takes 14.8 s (13.9-14.9) eagerly and 9.0 s (8.7-9.1) lazily; `hubbard_converged` takes 3.17 s (3.05-3.23) and 2.96 s
(2.94-2.99). Lazy cosines stay for small angles. The threshold itself is untuned.

## Against `baseline` on Zen 5

On an idle Zen 5, fd24913 gains only 1.0 to 1.3x over `baseline`, and `heisenberg` is slower (0.487 against 0.397 s). On
the other idle machine, 5e8acb1 had gained 1.2 to 1.5x on all six workloads. The cause was not investigated.
