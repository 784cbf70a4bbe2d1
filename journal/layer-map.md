# The map of the layer rule

**Problem.** On 16 machines the layer rule had twice the processor time of one machine for each entry. A source had 1.1 to 1.4 remote ghosts in each
stage, where [the prototype](prototype-matrix-layers.md) had about 0.8 on 64 workers.

**Cause.** The label search minimized the share of the branches that change a label, and a recursive bisection then assigned the labels. But a source
costs one ghost for each distinct owner, however many branches cross.

[slice-moves.md](slice-moves.md) has the later changes: moves in place, the parallel search, and the cause of the ghosts of `periodic`.

## Design

- The search minimizes the ghosts of sampled sources, a remote one counting twice, plus the deviation of the loads.
- A label has just enough bits for one **cell** for each worker. Four further bits divide a cell into **slices**, which even out unequal shares.
- The candidates include **layer parities**, which all gates of one layer or one of its spins change. All partners of a source share them.
- Products of 16 random generators replace the pilot.
- While the operator still grows by a quarter in a period, it gets new labels at 20 times the size for which they were chosen.
- A stage sends requests only to the workers that its gates connect, and replies only to those that sent one. Threads append their sections to one
  buffer for each peer; a string for each section had cost 12% of the time in `malloc`.

## Results

All runs are local, on five cores of a heavily loaded AMD EPYC, with workers of one thread. Times are processor seconds of all workers, as the median and range of three
alternating runs of `hubbard` at 5e-6. Each row adds one change.

| 16 workers | Seconds | Remote ghosts for each entry | Sent, MB |
|---|---|---|---|
| Commit dca369d8 | 103 (98-105) | 0.21 | 692 |
| [Midpoint paths](layer-rule.md#midpoint-paths) | 97 (96-102) | 0.21 | 675 |
| The map | 79 (68-80) | 0.11 | 353 |
| Messages, prefetches, and hubs' paths only above the cutoff | 61 (58-62) | 0.11 | 339 |

That last bound alone gave 98 (93-100) instead of 97. The other changes of its row were not measured separately. The midpoint paths leave 5.5% fewer terms and
3% fewer entries, since the rule amplifies less. So their row is no gain in speed.

| Workers | dca369d8 | Now | Remote ghosts for each entry | Sent, MB |
|---|---|---|---|---|
| `run`, 4 threads | 33 (33-36) | 32 (30-34) | | |
| 8 | 81 (78-83) | 47 (47-52) | 0.18; 0.08 | 532; 232 |
| 16 | 103 (98-105) | 61 (58-62) | 0.21; 0.11 | 692; 339 |
| 64, one run each | 269 in logged steps | 170 | 0.28; 0.18 | 1,481; 742 |

| Other jobs on 16 workers, one run each | Seconds before; now | Remote ghosts for each entry |
|---|---|---|
| `quench` at 1.2e-5 | 45; 24 | 0.19; 0.08 |
| `disordered` at 1.6e-5 | 51; 35 | 0.35; 0.16 |
| Sz at 2e-6, 60 steps | 43; 23 | 0.24; 0.13 |
| `periodic` at 1.4e-5 | 65; 48 | 0.34; **0.42** |

At 2.2e-7 on 64 workers, new labels in step 27 lowered the ghosts for each entry from 0.32 to 0.275, and the imbalance from 1.17 to 1.09. On 15 workers they
lowered only the imbalance, from 1.19 to 1.11.

**The limit.** The work of `run` is the limit for this code, so 16 workers are 1.9 times above it. Of their time, 40% lists new sources and terms, 18% is the
kernel, TLS and the C library, and 9% applies the entries. No single line has over 3.5%. Separate machines were not measured.

## What remains, and what failed

- **Balance is a little worse.** The largest worker has 1.18 to 1.27 times the mean of the terms, and had 1.07 to 1.21. Both figures include unequal shares. With
  equal ones, the modelled work has 1.20 on 16 and on 64 workers. Three times the weight of the deviation gives 1.10, with 21% more ghosts; I kept the lower one.
- **`periodic` has more ghosts.** Its slices are far from uniform, and I have not found why. The general planner gives 0.33, with an imbalance of 1.33 instead of 1.16.
- **The pilot is narrower than the run,** and offered only the four central cuts. Candidates from all modes were mostly useless sets, and with random terms gave 0.133
  remote ghosts for each entry instead of 0.101.
- Four times the annealing steps, or 6 to 40 random factors, change the sum of local and remote ghosts by at most 5% in `hubbard`.
- **Keeping sources listed down to half their threshold** builds 21% fewer entries, but has 1.85 times the ghosts.
- **Wrong guess:** that the labels caused imbalances of 1.4 in local runs. The scheduler's shares follow speeds that it measures on a loaded machine, and that confounded them.
