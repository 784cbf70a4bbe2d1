# Correlators

**Problem.** A two-time correlator took a superposition state for each probe (26 s against 2.7 s for a 12x12 Green's
function), and the OTOC an export for each time. Subtracting the means from a truncated product showed a connected
correlation of 0.02 to 0.03 between sites 12 bonds apart.

All times are single runs of one thread on a machine whose other cores were busy.

## Two times

A step observer reads the terms after each repetition. A string contributes to Tr(rho A P) only if it has the parities of
P, so one sum of words and a Bloom filter reject most orbits. In a diagonal product state all single Z have the parities 0,
and each diagonal term would cost 288 evaluations. Only the differences from `<A><Z>` are summed, which are 0 in a basis
state. The Green's function propagates c + c+, since the other half has no value where the particle number is conserved.

The OTOC is 1 - 2 w for the anticommuting weight w. The plain sum of signed squares would give a distant probe the retained
fraction in place of 1.

## Equal times

| Option | Outcome |
|---|---|
| One run for each site, with the vectors in the results | Not built. The vectors of all steps would pass through the coordinator |
| One run for the sum of A_i times Z on a tag qubit i | Chosen. Workers, saves and tolerances need no change, and the symmetry search finds the lattice's group: order 64 on the open 12x12 lattice, 1,152 on the torus |

Applying every image of every stored term took about 250 ns for each image. The symmetries of the particle numbers change
only a phase, so one element of each coset is applied, and a sum of phases rejects most strings before their product:

| Job on 12x12 | All images | Cosets |
|---|---|---|
| OTOC in the Neel state, over the propagation | 6.2 | 1.8 |
| Connected map, open | 16.3 s | 5.3 s |
| Connected map, torus | 38.6 s | 10.8 s |

Prefetching the amplitude table's slots and records by batch then gave, in three alternating runs, ratios of 1.56, 1.49 and
1.50 against 1.77, 1.63 and 2.18, and 5.3, 4.2 and 6.0 s against 6.9, 6.5 and 5.8 s for all pairs on the open lattice.
One site takes 0.08 s, so the images still dominate. Reducing the terms to amplitudes before forming their images was not
tried.

**Plain correlations.** The RMS error of a 3x4 map over ten steps, against a state vector:

| Cutoff | 3e-4 | 1e-4 | 3e-5 | 1e-5 |
|---|---|---|---|---|
| Factors | 1.7e-2 | 6.2e-3 | 3.8e-3 | 1.3e-3 |
| Product | 3.7e-2 | 3.9e-2 | 2.0e-2 | 1.2e-2 |

The guess that factors also have fewer terms was wrong. At equal cutoffs they have 1.2 to 1.8 times as many on the open
12x12 lattice, and 6 to 8 times as many for the neighbors of the periodic benchmark. A single pair of neighbors therefore
stays a product.

## Which plain correlations have factors

The false correlation of sites [6, 6] and [0, 0] on 12x12 is `values` minus the product of the means at cutoff 3e-6, after ten
second-order steps of 0.05 at U = 4. The cutoff is 1e-5, unless stated. Factors give 6e-4 in the Neel state.

| Product | False correlation | Now |
|---|---|---|
| The last of three cutoffs | 2.3e-2; 9e-4 in `estimates` | factors |
| `max_majorana_length` 8 | 2.1e-2 | factors, each with the limit |
| 17 to 256 states | not run | factors |
| A gradient; a kept operator; one gate in `prepare` | 2.2e-2; 2.3e-2; 2.3e-2 | product |
| Tolerance 0.01 | 1.5e-3, with a bar of 3.8e-3 | product |
| A budget of 2e5 terms | -1e-3; 2e-3 in `estimates` | product |
| Neel order with densities of 0.9 and 0.1 | 1.3e-2 | product |
| A Fermi sea of density 0.6: charge; spin | -3.6e-3; -7e-4, which include the true correlation | product |
| Singlets, infinite temperature | 0, since the means vanish | product |

Five pairs on 3x4, 2x6 and 1x12 at U = 2 to 8 were compared with state vectors over 20 steps of 0.05. Errors are the ranges of the RMS.

| Job | Product: `values`; `estimates` | Factors | Trusted steps of product; factors |
|---|---|---|---|
| Three cutoffs down to 3e-5 | 2.1e-2 to 5e-2; 1.8e-3 to 1e-2 | 5.8e-4 to 1.6e-2 | 6; 9 |
| The same with `max_majorana_length` 10 | 2.2e-2 to 6e-2; 7.5e-3 to 1.8e-2 | 5.8e-4 to 1.7e-2 | 0; 5 |
| Tolerance 0.01, 2e5 terms | 7.3e-4 to 5.5e-3 for both | 2e-5 to 1.5e-2 | 85; 65 |
| Tolerance 0.001, 2e5 terms | 2.7e-4 to 5.9e-3 for both | 1.2e-3 to 2.4e-2 | 50; 48 |

So lists have factors, although their bars at step 10 are 1.7 to 4 times as wide. `accuracy` keeps the product, whose `values` are
corrected. With four weight limits, no error of the factors exceeded 0.11 bars. The product's budgets exceeded a bar by 1.97 times on
the chain, at U = 6 and sites 2 and 9.

Factors in mixed and tilted product states came with [bug 1122](bug-1122-product-shows-long-range-order.md).

## Error bars

The bar of a plain value, 3.75 S, is many times the error at infinite temperature, whose median is 0.03 to 0.12 S. The
calibration had 33 problems: Hubbard lattices from 2x3 to 6x6 with U = 2 to 8, a Heisenberg chain and a 4x4 Ising model.
Cutoffs fell by factors of 2, and the finest was the reference for those at least 8 times coarser. For the smallest
constants that cover all errors, the geometric mean of a bar over the largest error of its step was:

| Floor beside D | Linear, mixed | Linear, pure | OTOC, mixed | OTOC, pure | Connected |
|---|---|---|---|---|---|
| S, and a share of the largest D of all probes | 11 | 8 | 10 | 17 | 10 |
| S times the root of the probe's own variation | 17 | 7 | 12 | 3 | 3 |

The second was chosen, and needs no other probe. With the final constants the largest error was 0.86 bars. The largest bar
of a step is typically 17 to 85 times its largest error, so the bars are cautious. Held-out problems with exact values (five
correlators on a chain of 5 sites with U = 6, and the connected 3x4 map) reached 0.55 bars.
Small time steps refuted these bars, and [bug 1200](bug-1200-correlator-bars-miss-coherent-losses.md) replaced S and the constants.

**Hubs.** Those bars had no unseen error. In 150 jobs of two central spins with 2 to 60 bath spins each, all cutoffs can drop the same
branches. Where the [hub analysis](../docs/accuracy.md#unseen-error) finds a hub, the bar now adds `truncated_l1` times the probe's norm.

| Errors above the bar; largest ratio | Before | After |
|---|---|---|
| Two-time spin correlator, three cutoffs | 30%; 23 | 1.4%; 1.7 |
| The same, tolerance 0.03 | 45%; 36 | 0.7%; 1.2 |
| Correlation from factors, three cutoffs; before, 40 jobs with at least 10 bath spins | 27%; 24 | 1.2%; 1.4 |

The remaining misses of the last row have 6 bath spins, one fewer than a hub. In 120 spin chains and 60 stars of 6 to 8 spins, no error of
factors exceeded 0.46 bars. Of 24 Hubbard jobs on various lattices, only a current with a `time_step` of 0.9 has a hub.
