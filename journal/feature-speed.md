# The speed of features outside the tuned quench

`prototype-compact-terms.md` found ordinary jobs that took 3 to 29 times the time of a plain quench. Each section has
one cause and its remedy. `angle-grouping.md` has the molecules, and `python3 -m benchmarks.features` times all features.

Processor seconds on one thread of a loaded machine: medians and ranges of three alternating runs. The first job of each pair guided the work. The second is from the benchmark's seed 7, which did not; its Hubbard cutoffs are doubled.

| Job | 0.6.0 | Now | Without the feature, now |
|---|---|---|---|
| Ising on 11x11x11 | 10.7 (10.4-13.2) | 0.51 (0.44-0.51) | 0.54 on 9x9x9 |
| Hubbard on 34x34 | 5.11 (5.06-5.15) | 0.37 (0.35-0.50) | 0.24 on 14x14 |
| Fermi sea | 14.2 (13.7-14.4); 4.05 (3.73-4.09) | 1.21 (0.97-1.32); 0.43 (0.34-0.61) | 0.78; 0.17 |
| Slater determinant | 10.4 (9.5-10.9); 3.20 (3.03-3.27) | 1.54 (1.53-1.85); 0.34 (0.34-0.46) | 0.44; 0.17 |
| Run and export as JSON | 4.32 (4.29-4.44); 1.22 (1.14-1.30) | 1.33 (1.33-1.71); 0.39 (0.38-0.49) | 0.44; 0.17 |
| The same as npy | | 0.96 (0.95-1.24); 0.25 (0.24-0.27) | 0.44; 0.17 |
| The same with `--largest 1000` | 3.93 (2.72-3.98) | 0.57 (0.55-0.72) | 0.44 |
| Lattice mean on a torus | 0.75 (0.73-0.93); 2.01 (1.66-2.11) | 0.54 (0.45-0.55); 0.79 (0.76-0.92) | 4.4; 4.3 times a quench's time for each stored term and sweep |
| Energy | 4.83 (4.46-5.64) | 3.57 (3.42-3.80) | 1.3 times, in the same way |
| Hubbard with dephasing | 5.40 (4.59-5.96); 1.32 (1.25-1.62) | 1.34 (1.33-1.45); 0.39 (0.36-0.54) | 1.21; 0.36, with 1.2 times the terms |
| Length limit | 13.9 (13.2-14.6); 1.27 (1.04-1.36) | 1.37 (1.28-1.72); 0.22 (0.22-0.23) | 1.46 with 1.2 times the terms; 0.17 |
| Molecule | 5.87 (5.70-5.89); 9.44 (9.37-9.64) | 2.31 (2.03-2.70); 2.84 (2.68-2.85) | |
| Its memory, MB | 144; 237 | 59; 77 | |
| Ramp of the interaction | 4.52 (4.30-5.40); 0.55 (0.47-0.58) | 2.94 (2.28-3.43); 0.33 (0.32-0.34) | 1.1; 2.1 times a quench's time for each stored term and sweep |
| Ising without symmetry, depolarizing | 4.17 (3.52-4.85); 1.08 (1.01-1.30) | 4.28 (3.42-4.50); 1.25 (0.99-1.33) | 3.4 to 4.8; 0.92, with 1.2 to 1.3 times the terms |
| The same with `max_weight` instead | 5.37 (4.33-6.34); 1.23 (1.22-1.42) | 2.09 (1.95-2.32); 0.64 (0.64-0.69) | the same, with twice the terms |

## Lattices of over 1,000 sites

**Wrong guess.** The report suspected the work budget of the symmetry search. The search succeeded. A round group has
at most 2,048 gates, since a branch names its gate in 11 bits and a scaling span has 32 mask words. A wider layer could not
use orbit rounds, and two hopping layers were not joined above 512 sites, which already cost 24x24 its mirror.

| Option | Decision |
|---|---|
| Raise the limit to 12,288 gates | Rejected, not built: each source would read up to 1.5 KB of masks for each mode |
| Omit the gates outside the light cone | Rejected: after a few steps it covers the lattice, and the group must not depend on `repeat` |
| Split a wide group into parts that are unions of gate orbits and of anticommuting blocks | Chosen. The part closest to the observable comes first, and a flag for each mode lets the other parts skip their terms |

Each further scaling span costs a pass, and the compiler takes 0.1 to 0.5 s at these sizes. Term budgets have no limit on a layer, so
they join wide layers without splitting them.

## Noise and weight limits with orbits

The search runs on the gates, with the Z of each damping as a further constraint for the signs. The elements that do not
permute the channels, or that might change a weight, are then removed. Pauli errors are no constraints of the search,
since their signs are irrelevant.

A noise pass keeps the cached pairs, because it moves no term. A branch of damping is canonicalized, and weighted by the ratio
of the two orbit sizes.

**Failure.** The first version merged those branches after every four channels at small cutoffs, as single rounds do. The
operator is not symmetric there, and values were wrong by 5e-5 at cutoff 2e-13. The test against density matrices found it.
A layer is now one pass, and damping uses no orbits below 2^-35 of the observable's 1-norm, where one pass would branch too much.

| Option for a limit | Decision |
|---|---|
| Remove heavy strings after the round | Rejected: they would branch back within the round, so the limit would mean something else than at cutoff 0 |
| Omit their gates from a source's list | Rejected: all strings of a component must list the same gates |
| Give such a branch a second gate number, whose sine is 0 | Chosen: no rotator and no message changes. A group then has at most 1,024 gates |

With order 8, a Pauli weight limit gained 3.7 times, so order 2 would gain about nothing, and such jobs need order 4.
Earliest rounds hid the mirrors of odd lattices, so jobs with noise or a length limit now prefer consecutive rounds too.

RMS errors against exact or converged values, over those of 0.6.0, as geometric means of six cutoffs: 0.99 to 1.06 for six
noisy problems, and 0.95 to 1.05 for five with limits. Single cutoffs reached 1.33. A noiseless Ising job has 1.09 and 1.44
between its runs with and without orbits. Term counts were at least 97%, and the largest error of a list of cutoffs was 0.31 of its bar.

Without a symmetry, streamed rounds now accept `max_weight` if each pair of modes is one qubit; the bits are those of
indexed rounds. Noise without a symmetry is no faster: its pass and the restored table take about a third of such a job.

## Gaussian states

| Change | Effect |
|---|---|
| Evaluate from modes; one Pfaffian for each coset of the state's symmetries; determinants for real orbitals; expansions up to 6 or 8 operators | 18.2 s to 1.25 s for a Fermi sea, together |
| Diagonalize once for both spins and all fillings, in real arithmetic | 12 seas on 12x12 at a coarse cutoff: 3.1 s to 0.56 s, with equal bits |
| Sort the operators by counting ranks in vectors | none: 3.8 s against 3.5 to 3.9 s. Removed |
| Cache each term's value | Not built. It takes 8 bytes for each term and state, and at most a factor of 4.8 (sweeps for each peak term) of what is now half of the time |

`get_expectation` keeps its elimination, so the initial values in stored results keep their bits.

## Export

The writer takes stored terms. `--largest` compares a coefficient before it expands the orbit, a coefficient is formatted once
for its orbit, and products need no population count for each factor. Threads format batches and write in turn. A coordinator
uses one thread.

The binary format is one `.npy` array. Its header needs the term count, so the terms are scanned twice. Several arrays in
one file would need one scan, but `numpy.load(path)` would silently return only the first. Arrow would need a dependency.

**Failure.** On standard output the bytes first passed through the escapes for terminals. A profile showed that, and no test did.

## Large groups

Hashes of groups with 40 or more elements use the widest vectors, which changes no bit. Fixing a translation first would
make the time independent of the order, but changes the representatives and the frames of components, and was not built. Canonicalization
is now about a third of a lattice mean, and unfolded components are the largest part of an energy.

## Time-dependent coefficients

Groups of steps that occur once share their lists if their generators are equal. A pass over the records updates signs and
deferred cosines, and keeps the partners, so no bit changes.

**Wrong guess.** The first version shared whole steps with equal generators. A pulse has seven rounds in a period and five
in a step, so it gained 6%; sharing by groups gained 42%. Ending the scaling span after each changing group would avoid the
pass, but changes bits and does not help two joined layers.
