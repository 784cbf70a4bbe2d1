# Planning the partition map

## Problem

Three planners existed: a decision tree on the live operator (the last section), a variant with aligned cuts for orbit
rounds, and an annealer on a pilot's samples for streamed rounds. None counted sequential message phases or neighbors,
which bind on separate machines, and maps drifted, so a large run moved its terms up to 22 times.

## Design

One model of the remaining time (`map_cost`), and one search for all paths. The greedy choice of parities stayed, now with
a charge for each round that newly crosses; that replaces the aligned classes. A decision tree makes cells of about equal
weight, halved at each of six levels, and annealing assigns them. Coarse levels have few neighbors and fine ones balance
better, so the cheapest level wins. For a periodic quench on 16 workers, in the model:

| Cells | Phases' cost | Crossing | Slowest worker | Fullest worker |
|---|---|---|---|---|
| 19 | 0.60 | 11.2% | 1.34 | 1.31 |
| 35 (chosen) | 0.94 | 11.8% | 1.16 | 1.20 |
| 157 | 1.85 | 13.8% | 1.08 | 1.14 |
| 640 | 2.00 | 13.4% | 1.06 | 1.10 |

The constants come from 8-core machines with 50-150 MB/s links. The unit is a branch, about 145 ns of one thread.

| Cost | Branches | Source |
|---|---|---|
| A stored term in a step | 0.2 | 16 ns, from two parts of one quench |
| A crossing branch | 4, half of it on its workers | an estimate: 80 ns and 7-13 bytes |
| A phase | 40,000 for each thread, and 22% more for each neighbor | about 10 ms on 16 machines; 2-5 ms for 1-7 neighbors on 8 |
| A moved term | 32 | 10 s for 3e8 terms on 16 machines |
| Any move | 4 steps | the next three steps send keys and build their caches |

## Method

A replay plans on samples of real runs of the night's families at about 1e8 terms, with counts scaled to the full size,
and evaluates each map on the later samples. Its pilots have a 7 times coarser cutoff (15 for Floquet). It uses the model,
so it tests forecasts and the search, not the constants. Differences below 0.1 in cost or imbalance are noise.

## Forecasts

1. **Live terms only, branched at random.** Labels chosen early were poor later, so plans replaced them and moved 75-97% of
   the terms up to three times. The moves cost 0.16-0.66 of a balanced run. No branch count or gate weight changed that.
2. **The pilot for the first plan: kept.** On 8 workers the moves of the three quenches then cost 0.00-0.04. On 24 they
   stayed at 0.3-1.0 while moves were charged a quarter of their later measured cost.
3. **Branching the pilot's terms: kept.** Without it the fullest of 8 workers had 1.46 (quench) and 1.33 (periodic); with two
   branches for each halving of the cutoff, 1.11. Floquet wants three (1.39, 1.29, 1.22 for one to three).
4. **Fewer branches for large terms, and larger magnitudes: kept.** A pilot has few sources late in a quench, so it forecast
   10% crossing where 19% crossed. Means over 6 to 16 workers with one plan; the kept values (3, 0.4, 0.08) lie between the rows:

   | Branches, magnitude exponent, gain | Quench: cost, slowest | Periodic | Floquet |
   |---|---|---|---|
   | 2, 0, 0 | 1.78, 1.23 | 1.86, 1.23 | 1.69, 1.18 |
   | 2, 0.3, 0 | 1.75, 1.18 | 1.79, 1.19 | 1.78, 1.28 |
   | 3, 0.5, 0.15 | 1.71, 1.19 | 1.77, 1.18 | 1.76, 1.25 |
   | 1, 0, 0.15 | 1.74, 1.23 | 1.75, 1.19 | 2.05, 1.49 |

## On separate machines

Single runs of the engine without checkpoints. Busy times are those of the mean and of each step's slowest worker. "First"
constants charged moves a quarter and phases half as much as the "measured" ones (rebalancing.md).

| Job, terms | Machines | Constants | Seconds | Busy | Moves, seconds | Crossing | Phases | Fullest at the peak |
|---|---|---|---|---|---|---|---|---|
| Periodic, 3.1e9 | 16 | first | 122 | 38, 53 | 5, 20 | 19% | 3,857 | 1.19 |
| | 16 | measured | 88 | 30, 42 | 2, 5.5 | 19% | 3,150 | 1.21 |
| | 16 | measured, and forecast 4 (kept) | 76 | 28, 38 | 2, 3.6 | 19% | 3,974 | 1.20 |
| | 16 | kept, with phases at 10,000 | 87 | 28, 43 | 2, 3.3 | 19% | 4,034 | 1.28 |
| | 16 | kept, with phases at 150,000 and an earlier spread | 73 | 25, 36 | 3, 5.3 | 17% | 3,763 | 1.28 |
| Swap network, 1.9e9 | 8 | kept | 31 | 13, 20 | 1, 0.7 | 17% | 510 | 1.10 |
| Quench, 3.7e9 | 16 | measured | 82 | 33, 46 | 1, 3.6 | 17% | 3,277 | 1.22 |
| Disordered, 1.0e10 pairs | 8 | first | 159 | 87, 104 | 5, 22 | 15% | 2,086 | 1.21 |
| Floquet, 1.1e10 branches | 8 | first | 90 | 31, 38 | 0 | 9% | 14,488 | 1.10 |

The moves include the first spread from one worker. The "kept" rows have a later engine, and the machines' speeds varied
between runs, so differences of 10% are not established.

In a full night on 64 machines, the spread jobs moved at most 5% of their peak terms, and 5-14% of their branches crossed. The
fullest worker had 1.06-1.21 times the mean in eight of nine, and 1.35 in one; shares were unequal. `hubbard` at 5.9e9 terms
on all 64 took 92 s, with 30% crossing. Four of its late steps took about 17 s more than others, and it moved 1.07 times its
peak terms. A smaller run on 64 workers shows the cause: the pilot's map reaches an imbalance of 1.7, and its corrections drift again.

### Streamed rounds

The first model made Floquet jobs up to twice as slow as the earlier pilot planner. Fine cells make many gates cross for some
label, and a streamed term is suspended at each of those, whatever its magnitude. Charging that, at 4e8 terms; each figure is one run
on another group of machines:

| Branches for a suspension | Seconds on 2 | Seconds on 4 | Phases on 4 | Fullest of 4 |
|---|---|---|---|---|
| 0 | 13.6, 22.9 | 13.6, 14.6, 16.6 | 2,300-2,624 | 1.22-1.30 |
| 1.5 (kept) | 13.9, 14.4 | 11.1, 11.5, 11.6 | 654-1,128 | 1.22-1.32 |
| 5 | 14.4, 13.8 | 10.4, 12.3, 10.2 | 654-840 | 1.32-1.33 |
| 1.5, half as many random branches | 14.4, 16.5 | 12.3, 9.9, 12.6 | 790-990 | 1.11-1.33 |

Charging phases 100 times as much instead had changed nothing (70-76 s at 2e9 terms on 4 machines). The fullest worker is counted at
the peak within a step, which the samples between steps do not show.

Without a pilot, a random circuit with large angles went from a planned 1.07 to 1.35 in one step, and to 1.40 after the next plan.
More random branches in the forecast did not help, so such a run now gets the random map after its first failed plan.

## Limits

- **Label 0** holds 0.03% of a quench's terms at 2e7 stored terms, and 0.15% with a group of order 8; 0.2-0.4% of the work.
  No linear label divides it, so it binds the work from about 300 workers on.
- **1,000 workers** were planned only on samples, of 370,000-660,000 terms, and judged on the same samples. The fullest worker had
  1.12 (quench), 1.14 (Floquet) and 1.48 (order 8); the slowest 3.3, 1.04 and 4.8. A label set takes 1.3-2 s of one thread.
- The model balances a whole step, but groups run in lock-step. In the hopping steps of a periodic quench, busy times differed by 3x.
  Balancing the rounds that can cross apart from the others gained nothing in the replay (slowest worker 1.21-1.23 against
  1.20-1.25 on four quenches), and was removed.
- Only rank 0 plans. The pilot takes 0.2-0.9 s and a plan 0.2-1.2 s on 8 threads, for 8 and 16 workers.

## The first planner

### Problem

With a random hash, (W - 1) / W of all branches cross between W workers, and the network is the limit. The targets on
`hubbard` were at most 12% crossing with 4 workers and 25% with 64, with the fullest worker at most 1.25 times its share.
A Hubbard-only prototype, which picked from lines through the lattice, had reached 7% and 19%. The planner may not know
about lattices.

### Method of the experiments

The engine did not exist yet, so a throwaway single-threaded propagation recorded, after every step, up to 500,000
terms and 30,000 of the step's branches: `hubbard` at cutoff 4e-5 (3.5e6 terms), `ising` at 1e-6 (5.6e6), `heisenberg` at
2e-4 (1.1e6) and `ansatz` at 3e-6 (6.8e6). A replay planned again on growth or at an imbalance of 1.15, and measured each
map on the *next* step. Each figure is one deterministic run. The planner is greedy, so a small change of a constant
sends it down another path: differences under about one point of crossing, or 0.1 of moved terms, are noise.

### Its design

Two stages: choose 16 parities for the whole operator, then build a decision tree on those 16 bits. Choosing a parity for
each tree node, as the prototype did, would need more than 16 bits for 64 workers.

The prototype's "two of four hopping components on one side of a line" falls out of two general constructions. The
components are the null space of the generator matrix. The lines are the sets of modes closer to one end of an edge of
the gate graph than to the other. The first version gave 6.6%, 7.9%, 12.7% and 19.1% on `hubbard` with 4, 5, 16 and 64
workers, at a worst imbalance of 1.09 to 1.19.

Each change by itself, as the mean over 4, 5, 16 and 64 workers. "Moved" is relative to the records of crossing branches.

| change | `hubbard` crossing | worst imbalance | moved | `ansatz` crossing | outcome |
|---|---|---|---|---|---|
| none | 11.8% | 1.14 | 0.27 | 27% | |
| no single-mode refinement | 11.9% | 1.13 | 0.50 | 39% | refinement kept |
| no tests on pairs of bits | 12.0% | 1.13 | 0.39 | 28% | pair tests removed |
| no preference for present bits and owners | 11.9% | 1.13 | 1.58 | 30% | preference kept |
| bit cost 0.02 or 0.08, not 0.04 | 11.8%, 12.2% | 1.14, 1.15 | 0.45, 0.39 | 39%, 43% | 0.04 kept |
| 30,000 sampled terms, not 2,000 a worker | 11.5% | 1.15 | 0.52 | 29% | 1,000 a worker |

### Sub-rounds against moved terms

A charge for each gate that newly crosses, with 7% slack, lets 4 workers do with two parities: 12 sub-rounds per Trotter
step instead of 27. But the charge then outweighed that for moving terms. Draining one of 4 workers moved 70% of the
operator (the minimum is 25%), and adding a fifth moved 48% (20%).

- Offering the present labels with a new tree as another candidate changed nothing.
- Raising the movement charge only when shares had changed gave 34% and 20%, but 27 sub-rounds.
- Scaling the movement charge with the gate charge always gave 34%, 20% and 24 sub-rounds, with less code. Kept, because
  moving grows with the operator and latency does not. Small operators on slow links would prefer the other side; the
  planner would need the term count to tell.

### Operators that change a lot within one step

`heisenberg` and `ansatz` grow 7 to 25 times in a step. A map that was balanced to 1.05 before the step ended at 1.29,
2.11 and 3.97 (`heisenberg`; 4, 16 and 64 workers) and at 1.22, 1.59 and 1.85 (`ansatz`).

1. **Forecasting the next operator** by letting sampled terms branch, with resampling, failed. It cannot merge, so it
   predicted a growth of 15,000 for `ansatz` (really 25) and 9 for `ising` (1.4). Imbalance was 1.38, 1.94 and 2.28 on
   `heisenberg`, and `ising` got worse (1.84 instead of 1.34 with 64 workers). Weighting by coefficient did not help, and a
   plan took up to 2 s.
2. **Preferring even splits** (bit cost 0.3 to 1) brought `ansatz` to 1.04-1.39, but left `heisenberg` at 2.8-5.8 with 64
   workers.
3. **A stress test**, kept: the sample takes a random walk through the step's gates, and a plan must be balanced on both
   samples. Otherwise the bit cost rises, and the last candidate is the random map. That gives up most of the saving for
   these two workloads with many workers, but an imbalance of 4 would refuse a job for memory at a quarter of its size.
   Applying it to `ising` too did not lower its imbalance (1.29 at the peak with 64 workers) and doubled the planning time.

Rebalancing between the rounds of a step is untried, and would probably keep both the balance and the saving.

### Random map

Labels go to partitions through a non-linear bijection, so a conserved parity leaves no partition empty. A Fisher-Yates
table did the same, but took 8% of the time of the engine's tests.

### In the engine

The engine doubled its wait between plans whenever a plan lasted only until the next attempt. `ising` with 64 workers
drifts past 1.15 in nearly every step, so it reached an imbalance of 1.95. Not waiting once the operator has grown by a
tenth gave 1.25.

On `hubbard` with 64 workers a crossing branch costs 28.2 bytes, just over the target of 28, and 34.9 bytes at cutoff
3e-5. With 4 workers it is 26.9 and 25.5. The rest is presumably headers and reductions; no attempt was made to cut it.

## Local rounds, and planning in the background

A round with one crossing gate takes 10-19 stages. Labels can now be confined to the null space of some rounds'
generators (`label_space`), which the greedy choice of single modes never found. The pilot and the first plan overlap the
steps that one worker computes alone, and a large operator keeps its labels when new owners suffice.

Single runs on 16 machines of 2 cores, without checkpoints; the digests agree. The changes were measured together, not
alone. "Later" counts every gate that a tested bit makes cross, and forecasts with a wider range of branch counts.

| Job, stored terms, machines | Before: seconds, phases, moved / peak | First version | Later |
|---|---|---|---|
| Quench, 1.1e8, 16 | 45.5, 47.5; 3,500-4,100; 0.42 | 34.2, 39.3; 2,200; 0.01, 0.24 | 35.1; 2,060; 0.08 |
| `hubbard`, 1.1e8, 16 | 57.1; 4,400; 0.51 | 37.7; 2,200; 0.06 | 48.4; 3,800; 0.14 |
| The same without symmetry, cutoff 7e-6, 16 | 27.9 | | 27.0 |
| Periodic, 5e7, 8 | 24.1, 24.2 | 27.6, 32.8 | 20.7, 22.6 |
| Floquet, 6e7, 8: seconds; fullest | 17.9; 1.27 | 17.7; 1.34 | 15.8, 17.0; 1.25, 1.28 |

- The first version slowed the periodic quench: no sampled branch of its weak gates crossed, so a correction raised a step's
  phases from 36 to 122 unseen.
- The later one lost the two-round map of `hubbard`. A phase took 4.9 ms with two rounds and 4.5 ms with four, so a neighbor
  now adds 7% to a phase of 28,000 branches, and the range of branch counts is narrower for orbit rounds.
- The final constants were run only once, together with the asynchronous exchange: `hubbard` 58.8 s, periodic 26.3 and 26.5 s,
  Floquet 19.0 and 20.8 s. **That is slower, and the cause is not established**, since no control ran. A step had 250-300 message
  cycles on two cores.
- Without corrections for speed, four runs took 0.93-1.06 times as long. The slowest worker stayed at 1.3-1.5 times the mean after
  each correction, since speeds drift.

### Missed: `hubbard` at 6.4e9 terms in 45 s on 64 workers

It has 3,800 busy core-seconds, or 15 s of 256 cores. On 64 machines, steps with 20-90 ms of work took 0.6-1.5 s: about 80
stages of 12 ms. A replay on samples of the full-size run gave:

1. **Two crossing rounds.** With a group of order 8, the largest class then has 2.2% of the load, above a share of 1.6%. The planner
   rejected that map even with phases ten times as costly. It works on 16 workers.
2. **Other forecasts.** Eight pairs of branch count and magnitude exponent left the slowest worker at 1.41-1.54 and the fullest at
   1.23-1.38, with 23-26% crossing. At cutoff 3e-6 even the real samples gave 1.35 and 1.16.
3. **A correction from the live terms** at a fifth of the peak (cutoff 3e-6) ended with a fullest worker of 1.53, against 1.34
   without it. So the pilot's samples are used until half of the peak.

Moves still discard the caches. One that moved 20% of 3.5e8 terms cost 2.4 steps.

### Missed: Floquet's fullest worker within 1.25

In the replay, with two circuits on 3 to 12 workers, a wide range of branch counts gave a mean of 1.19, 2.5 times the samples 1.14, and
more margin with cheaper phases 1.12 (at most 1.20). Real runs had 1.09-1.24 on 4 machines, and 1.15 and 1.28 on 8: their peak lies
within a step, where nothing is sampled. A move took longer than a step, so a large streamed operator moves only beyond 1.25.
Its pilot and plan still precede the first step, and take 0.9-1.1 s on two cores.

### Memory

Of 19 jobs given 1.1 times the memory that they need alone, four were refused on two workers. Three left the streamed path for lack of
free memory, and one underestimated the state of its open shards. The worst-case exchange fits 60 MiB again with several slices
in a small candidate list. The pilot's samples were outside the budget, which refused jobs on workers of 64-96 MiB; they
now follow the free memory, and a plan that does not fit leaves the random map.

### 500 workers

A pilot and a plan take 3 s and 5 s of one thread, and a round has 35-52 neighbors on average. Of two local rehearsals, one with 1.8e6
terms recovered from a killed worker with equal points. A larger one lost a link to a timeout on the overloaded machine, and was stopped.
