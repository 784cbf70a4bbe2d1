# The map of a term budget's workers

A hash sends (W-1)/W of all branches to another worker, and 8 workers then send about 670 bytes for each term and
window. At 50 MB/s for each core, that takes longer than the term's 10 us of work. The planner of cutoff jobs models
other phases and takes up to 10 s, so `src/engine/matrix/placement` has its own. It shares the lists of regions and
conserved parities with that planner.

## Method

| Stage | Where | What |
|---|---|---|
| Survey | all workers | 2,048 sources and 2,048 leaves go to rank 0, with each owner's work. Work is the length plus 4, times 1, plus 3 for a source and 2 for a new term; these factors are assumed |
| Labels | rank 0 | Candidates are single modes, and regions of the gate graph times conserved parities. Each brings the span of its images under the group. The best collision entropy for each newly changed branch is added, up to 20 bits |
| Weights | all workers | The work of each **class**, an orbit of labels, from all terms or about 131,072 on each worker |
| Owners | rank 0 | Recursive multilevel bisection of the classes. An edge has the gates' traffic times the geometric mean of the two weights. Each bisection is exact, because it may divide one class by the hash |
| Choice | rank 0 | The least modelled time among the present map, its labels with rebalanced owners, and new labels |

Labels are searched again when the effective number of gates has changed 1.3-fold, or the crossing share has risen by a
tenth. Owners are rebalanced above an imbalance of 2% plus the statistical error. Below 2,048 terms for each worker, the
map is the hash.

The group permutes the label bits instead of preserving each. Closure is tested on all modes, not only on the strings
that the present gates reach, because a later window may have other gates.

## Results

`term_map_benchmark JOB --terms N --workers W...` simulates the workers on real selections. Times are of one thread on a
shared Zen 5 machine. They include the weighing of all terms, about 20-50 ms at 1.2e6, which real workers divide, and no
messages. Imbalance is the largest modelled work over its share, less 1. "Before" is that of the previous window's map,
under which the selection runs.

Hubbard 12x12, U = 4, time step 0.025, a central spin, 1.2e6 terms, group order 16; for 8, 64 and 512 workers:

| Step | Crossing % | Imbalance % | Before % | Moved % | Planning ms |
|---|---|---|---|---|---|
| 0 | 32, 42, 60 | 0.5, 0.1, 4.7 | hashed | 88, 98, 100 | 64, 187, 296 |
| 8 | 31, 43, 61 | 0.6, 0.2, 3.5 | 27, 113, 142 | 9, 43, 63 | 30, 79, 109 |
| 16 | 32, 44, 58 | 0.5, 0.1, 3.5 | 20, 75, 163 | 12, 35, 55 | 28, 79, 109 |
| 24 | 31, 43, 59 | 0.4, 0.1, 3.7 | 14, 38, 81 | 9, 29, 46 | 29, 77, 113 |
| 32 | 31, 43, 59 | 0.3, 0.1, 5.5 | 7, 22, 57 | 7, 25, 41 | 26, 76, 100 |
| 40 | 29, 41, 61 | 0.7, 0.2, 5.1 | 5, 32, 85 | 9, 21, 42 | 27, 70, 102 |
| 48 | 27, 40, 64 | 0.3, 0.2, 6.4 | 5, 70, 78 | 10, 33, 51 | 91, 192, 276 |
| 56 | 23, 40, 69 | 0.4, 0.7, 5.8 | 5, 60, 95 | 9, 25, 40 | 25, 68, 98 |
| 64 | 21, 36, 64 | 0.6, 0.4, 7.2 | 9, 66, 86 | 5, 98, 100 | 75, 173, 251 |
| 72 | 20, 37, 67 | 0.5, 0.9, 5.7 | 14, 51, 82 | 18, 23, 38 | 27, 65, 95 |

With 512 workers each has only 2,300 terms, and the hash alone has an imbalance of 6.2%. With shares that differ
threefold, 6 and 50 workers have crossing shares of 23% and 40%, and imbalances of 0.3% and 0.4%.

Means over the windows after the first, at 2e5 terms; for 2, 8 and 64 workers:

| Model | Group order | Crossing % | Imbalance % | Before % | Planning ms |
|---|---|---|---|---|---|
| Hubbard 8x8, periodic | 16 | 9, 24, 43 | 0.4, 0.0, 0.8 | 3, 18, 60 | 9, 21, 37 |
| Hubbard 6x7 with t' | 8 | 14, 37, 61 | 0.1, 0.0, 0.5 | 5, 18, 31 | 11, 22, 50 |
| Hubbard chain of 40 | 8 | 5, 20, 38 | 0.6, 0.0, 2.1 | 1, 12, 33 | 8, 16, 17 |
| Hubbard 6x6, periodic, total double occupancy | 864 | 14, 37, 72 | 0.0, 0.2, 3.2 | 5, 24, 66 | 31, 48, 114 |
| Ising 7x7 | 8 | 5, 14, 28 | 0.1, 0.1, 1.1 | 3, 18, 56 | 12, 17, 17 |
| Heisenberg 6x7 | 2 | 11, 25, 45 | 0.1, 0.1, 1.0 | 4, 11, 29 | 12, 19, 62 |
| Heisenberg, 20 sites, all pairs | 2 | 8, 28, 53 | 0.1, 0.1, 1.0 | 3, 14, 31 | 9, 15, 24 |

Whole runs of the first job's first 56 steps, with 4e5 terms and no correction, on workers in threads of one core. The
digests are equal. Runs on 8 workers alternated.

| Workers, map | Remote entries | Sent MB | Peak memory MB | Processor seconds |
|---|---|---|---|---|
| 8, hash | 88% | 1,865 | 95 | 16.4, 13.9, 13.6 |
| 8, planned | 33% | 864 | 67 | 13.3, 15.3, 9.4 |
| 32, hash | 97% | 2,478 | 173 | 18.5 |
| 32, planned | 41% | 1,445 | 108 | 14.6 |

## Options tried

Each row changes one setting, on six of these jobs with 8 and 64 workers.

| Change | Effect |
|---|---|
| A cost of 0.005 or 0.1 for each bit, instead of 0.02 | up to 5 points less crossing, with one case 3 more; up to 6 points more. It is now 0.01 |
| Scoring the entropy of classes, or of labels, instead of their mean | within 3 points either way; labels gain 6 in one case, and need no group action in the search |
| A target of 4 or 64 classes for each worker, instead of 16 | up to 4 points more; up to 2 less, in up to 2.4 times the time. It is now 32 |
| 128 uphill moves; other imbalance penalties and contraction limits | within about 2 points |
| Balancing the new terms too, with a penalty of 0.3 | 1-3 points more crossing; "before" falls from 23% to 12% on 8 workers and from 69% to 59% on 64 in the first job. Kept |
| That penalty at 1 or 3 | a further 2-10 points of crossing, and "before" falls by 7 points at most |
| 20 bits with 16,384 or 65,536 classes, instead of 16 bits with 4,096 | 512 workers: 58.5% or 56.0% instead of 62.6%, in 0.4-0.5 s; 64 workers: up to 3 points. So the limit grows with the terms of a worker |

## Misses

- **The selection is unbalanced.** I expected the share of new terms to predict a class's growth, and it does so only
  weakly. The selection takes about 15% of one worker's time, so an imbalance of 60% there costs about 9%. Parities over
  several cuts would be steadier, but more branches change them; I did not try them.
- The prototype reached 16% and 32% crossing for cutoff jobs of 6e7 terms. These operators are smaller, and their dropped
  branches count too; I did not compare the two planners on equal terms.
- Only rank 0 searches, with its threads. With a few thousand terms for each of 64 workers, planning takes as long as a window.
- Without a present map, the planner does not look at where the terms are, and nearly all of them move.
- Not measured: more than 6e5 terms for each worker, and the planner's messages on a real network.
