# Planning the partition map

## Problem

With a random hash, (W - 1) / W of all branches cross between W workers, and the network is the limit. The targets on
`hubbard` were at most 12% crossing with 4 workers and 25% with 64, with the fullest worker at most 1.25 times its share.
A Hubbard-only prototype, which picked from lines through the lattice, had reached 7% and 19%. The planner may not know
about lattices.

## Method of the experiments

The engine did not exist yet, so a throwaway single-threaded propagation recorded, after every step, up to 500,000
terms and 30,000 of the step's branches: `hubbard` at cutoff 4e-5 (3.5e6 terms), `ising` at 1e-6 (5.6e6), `heisenberg` at
2e-4 (1.1e6) and `ansatz` at 3e-6 (6.8e6). A replay planned again on growth or at an imbalance of 1.15, and measured each
map on the *next* step. Each figure is one deterministic run. The planner is greedy, so a small change of a constant
sends it down another path: differences under about one point of crossing, or 0.1 of moved terms, are noise.

## The design that was kept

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

## Sub-rounds against moved terms

A charge for each gate that newly crosses, with 7% slack, lets 4 workers do with two parities: 12 sub-rounds per Trotter
step instead of 27. But the charge then outweighed that for moving terms. Draining one of 4 workers moved 70% of the
operator (the minimum is 25%), and adding a fifth moved 48% (20%).

- Offering the present labels with a new tree as another candidate changed nothing.
- Raising the movement charge only when shares had changed gave 34% and 20%, but 27 sub-rounds.
- Scaling the movement charge with the gate charge always gave 34%, 20% and 24 sub-rounds, with less code. Kept, because
  moving grows with the operator and latency does not. Small operators on slow links would prefer the other side; the
  planner would need the term count to tell.

## Operators that change a lot within one step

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

## Random map

Labels go to partitions through a non-linear bijection, so a conserved parity leaves no partition empty. A Fisher-Yates
table did the same, but took 8% of the time of the engine's tests.

## In the engine

The engine doubled its wait between plans whenever a plan lasted only until the next attempt. `ising` with 64 workers
drifts past 1.15 in nearly every step, so it reached an imbalance of 1.95. Not waiting once the operator has grown by a
tenth gave 1.25.

On `hubbard` with 64 workers a crossing branch costs 28.2 bytes, just over the target of 28, and 34.9 bytes at cutoff
3e-5. With 4 workers it is 26.9 and 25.5. The rest is presumably headers and reductions; no attempt was made to cut it.
