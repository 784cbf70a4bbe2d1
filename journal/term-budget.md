# Term budgets on matrix layers

**Problem.** The 12x12 quench is trusted for 32 of 80 steps, and ten times the terms add about 4. Three prototypes showed a
better method ([term budget](prototype-term-budget.md)), a better exchange ([matrix layers](prototype-matrix-layers.md)) and
smaller terms ([compact terms](prototype-compact-terms.md)), each alone and for open Hubbard lattices. This entry covers the
engine that combines the first two on one worker, for any circuit. [cumulant-reference.md](cumulant-reference.md) and
[spin-reference.md](spin-reference.md) cover the references.

Times below are processor seconds on 4 of 32 virtual Ice Lake cores, while compilers kept the others busy, so they are about
1.5 times those of an idle machine. Errors are RMS errors of one spin's Z, as geometric means over the six `tuning` problems of
`benchmarks/accuracy/measure_budgets.py` and the budgets 4e4, 7e4 and 1.2e5, in steps 1-30, 1-40, 41-60 and 61-80.

## The layer's arithmetic

| Option | Why not, or why |
|---|---|
| Exact rotations of stored pairs, in gate order | Cheapest on one worker and exactly unitary, but it is what needs thousands of message phases. Not built |
| The prototype's matrix rule: one product, cosines, and explicit paths from hubs | First order for all other terms. That error is neither tallied nor corrected, and the correction makes all other errors 10 to 20 times smaller. Not built; cutoff jobs may still want it |
| Leapfrog on a bipartition | 1.5 products for second order, but orbits do not keep the bipartition. Not built |
| Third-order Taylor series, as in the prototype | Errs by 6e-4 at U = 8 whatever the budget |
| **Two orders for all entries, then only pairs of sources until the norm is below half the threshold** | Converges with the budget. The 12x12 run takes order 5 or 6 in its first 24 steps, then 4, and 3 from step 48. A tolerance 8 times larger changed no error by 1%, and saved 3% |

**Weights carry the orbit size of the source.** Rows of leaves are transposes of rows of sources, which needs the ratio of two
orbit sizes. That is no integer for groups such as those of order 1,152. With the size in the weight, the matrix is exactly
antisymmetric in integers, a row divides by its own size once, and x W x = 0 is an exact check. That check cannot see an entry
of a term whose value is 0, so each window also checks y W y with a pseudorandom y.

**32-bit values** in a unit that follows the norm, with 64-bit sums. Floats would need a rounding for each entry to be
independent of the order, which breaks the exact check. Doubles would double the streamed bytes for digits that no budget uses:
at 1e9 stored terms the smallest values still have about 100 units.

**Entries are 8 bytes** (column, row in the block, weight index), unordered within a block of rows. Rows sorted by length or
4-byte entries would halve that; not tried. Everything is gathered, so threads need no atomics.

## Selection

The prototype guessed a cutoff, grew the set, and repeated that until the count was within 88-100% of the budget. Its lists were
unbounded, and its result depended on the guesses. Here a branch has at most half the priority of its source, so descending
octaves expand each string once, and the histogram so far is a lower bound on the threshold. The result is a function of the
terms alone: the N highest, with a hash to break ties. Proposals go to shards, as they will go to workers.

At 1e6 terms, a late window merges 1.8 proposals for each term and holds 1.2 N candidates. Nine of ten terms stay.

Fingerprints are linear, so the representative of a branch is the least of 16 exclusive ors, and a lookup needs no key. The
existing 16-bit image hashes tie too often for that, so this engine has its own representatives.

**Wrong guess:** that all selected terms get a value. On 3x3, a third stay 0, since their contributions cancel under symmetries
that are no mode permutations. On 12x12 it is under 1% after the second window. A signed sum of the parents would avoid them;
not tried.

Branches into a vanishing orbit cancel. Absorbing them would be an error that no budget removes, so sources do not count them.

## The point of a period

**Wrong guess:** that it suffices to record the coefficients symmetrically about the references' point. With
[absorb/2, all layers, absorb/2] and selections between periods, 15% of the correction was wrong, against under 1% in the
prototype. I first blamed the reference. The cause was the removal of terms half a layer away from the point at which they are
evaluated.

| Order | 1-30 | 1-40 | 41-60 | 61-80 |
|---|---|---|---|---|
| select, absorb/2, all layers, absorb/2 | 5.9e-4 | 2.1e-3 | 0.016 | 0.021 |
| **first/2, select, first/2, absorb/2, others, absorb/2** | 1.7e-4 | 8.0e-4 | 0.014 | 0.020 |

The prototype halves the first layer in every step, which costs a product and leaves the stored operator half a layer ahead.
Here only a selection splits it.

## The correction's cost

12x12, 1e6 stored terms (1.5e7 strings), 80 steps; the engine alone took 29 s and the reference about 20 s.

| Evaluation | Seconds | Estimate at steps 40, 60, 80 |
|---|---|---|
| Every term's branches in each window | 196 | 0.0433, 0.0243, 0.0111 |
| A sample of 20% of the cost, with the lag derivative as control variate (commit 28e457b) | 117 | 0.0432, 0.0260, 0.0104 |
| **Each string once; 8-bit lanes stay with the term** | 91 | 0.0433, 0.0242, 0.0111 |

From dumps at 4e5 terms, the sample's noise in Sz at steps 40, 60 and 80 was 5e-4, 2e-3 and 1.8e-3 at 15% of the cost with the
best importance, |c| sqrt(m / cost); 7e-4, 2.9e-3 and 2.6e-3 with |c| alone; and 2.4 times as much at 5%. Dropping the other terms
instead gave a bias of up to 0.002 at 15% and 0.009 at 5%. Storing the values is faster and has no noise, for 36 bytes a term.
Floats would take 128.

Rounding all terms left errors of 1e-4 in the first steps. So terms above 256 thresholds are evaluated in floats. Deciding that
from a window's first coefficient failed, since new terms start at 0; so did deciding it from the coefficient without its rate
(1e-5 with an ample budget). It is now decided for each period, from earlier periods only, so `repeat` changes nothing.

The kept branches are subtracted as <m, D c> with one product over 8 recorded periods. The increments of the run itself would be
free, but they differ from D c by commutators of the large terms, which do not vanish with the budget.

## Speed of the engine, each change alone

| Change | Job | Part | Before | After |
|---|---|---|---|---|
| Prefetch operands 32 entries ahead, and entries 256 | 4e6 terms, 32 steps | products | 26.6, 26.7 | 17.7, 15.2 |
| Signs for 16 elements at once, instead of sorting each branch; constant group orders | 1e6 terms, 48 steps | entries | 2.6, 2.7 | 1.7, 1.6 |
| Prefetch slots and candidates in batches; orbit sizes only after a tie | the same | merging | 4.0, 4.6 | 3.2, 2.9 |

Products wait for gathers: three quarters of their time is in the loop over entries. Terms are in hash order, so no gather is
local. The cells of a partition map would order them; that is left for the distributed engine. So is keeping the entries of the
90% of the terms that stay.

## Constants

Each row changes one constant. The first block has the earlier order of a period, and the others the final one.

| Change | 1-30 | 1-40 | 41-60 | 61-80 | Seconds |
|---|---|---|---|---|---|
| None: 15% sources | 5.9e-4 | 2.1e-3 | 0.016 | 0.021 | 4.0 |
| 8% sources; 30% | 7.0e-4; 3.8e-4 | 2.5e-3; 1.7e-3 | 0.022; 0.011 | 0.026; 0.021 | 3.5; 4.5 |
| Growth factor 1.2 instead of 0.625 | 5.5e-4 | 2.2e-3 | 0.021 | 0.023 | 3.6 |
| Retention 1.7 or 6.3 instead of 3.3 | 5.9e-4 | 2.1e-3 | 0.016 | 0.020; 0.021 | 4.7; 4.5 |
| Weight 0.84 or 0.61 for each mode instead of 0.71 | 4.5e-4; 5.5e-4 | 1.9e-3; 2.0e-3 | 0.014; 0.016 | 0.021 | 4.5; 5.1 |
| None: 15% sources | 1.7e-4 | 8.0e-4 | 0.014 | 0.020 | 4.8 |
| **30% sources** | 1.4e-4 | 6.7e-4 | 0.0094 | 0.019 | 5.2 |
| 50%; all | 1.3e-4; 1.2e-4 | 6.3e-4; 5.9e-4 | 0.010; 0.0099 | 0.018 | 6.0; 7.0 |
| 30%, with weight 0.84 | 1.6e-4 | 6.9e-4 | 0.011 | 0.017 | 5.2 |
| 30%, with growth factor 0.35 | 1.2e-4 | 6.4e-4 | 0.011 | 0.020 | 5.4 |
| 30%, with the absorption times 0.8, 1.25, 1.6 | 1.4e-4, 1.3e-4, 1.3e-4 | 7.2e-4, 6.3e-4, 5.8e-4 | 0.0091, 0.0078, 0.0079 | 0.021, 0.020, 0.024 | |

Only the share of sources is beyond the noise of 18 runs, so the rest keep the prototype's values. My first switch for the
absorption did not reach the corrector, and showed errors 4 to 5 times as large on both sides.

## Faults that the review found

[term-budget-review.md](term-budget-review.md) has the jobs.

| Bug | Cause | Fix |
|---|---|---|
| 600 | Corrections were computed up to the horizon, whatever the run's length | They end with the run, and a period below a rotation of 1e-4 has none |
| 601 | Squares of tiny angles were rounded up, and short windows absorbed at the rate of long ones | The rate is at most the sum of the angles, and falls with a window's rotation below half the usual |
| 603 | All candidates that tied with the threshold were kept | The running bound includes the tie-breaking hash |
| 604 | I took 4 units as the least useful estimate. It is that of one path, and a string of order k has about k! | 2^-10 units |

## Where it stands

[docs/performance.md](../docs/performance.md#term-budgets) has the figures. A stored term and step take about 1.3 us of a core
at 4e6 terms and more, against 0.1 us in orbit rounds, and 230 bytes at 1.6e7. The streamed entries and values alone would take
about 0.08 us at 4 GB/s for each core, so the run is 15 times above that limit. About a third is the engine; the rest is the
reference and its evaluation. With 1e6 terms, the ten `held_out` problems did not finish in about 150 s on 30 threads.

Beside 0.6.0 on the same machine, three alternating runs each: `hubbard` at cutoff 2.3e-6 (1.0e9 terms) takes 10.2 s (8.9-11.1)
against 10.6 (9.5-12.7) under `run`, and 25.1 s (22.9-32.8) against 27.7 (23.7-27.9) on 8 workers of 4 threads. Cutoff jobs do
not use the new engine yet.
