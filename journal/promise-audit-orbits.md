# Audit of round groups and orbits

Round groups store one term for each symmetry orbit and cache their pairs. The seeded fault tests run disordered chains
with angles up to 0.4, so they use neither. The auditor (a model) had written none of the system. All runs used optimized
builds on one loaded 32-core machine. The job generator was not kept.

## Differential tests

The seeded jobs were Hubbard, Heisenberg and Ising models and symmetric circuits, open and periodic. They had lattice
means, energies, odd Majorana observables, states without the symmetry, prepared states and Cliffords in the step. Some
broke the symmetry in one step or by one gate.

| Comparison | At 9f738c3 | At 8a68eaf | Result |
|---|---|---|---|
| Cutoff 1e-11, with and without `symmetry`, against cutoff 0 | 500 jobs, 301 with orbits | 200, 120 with orbits | values within 2.7e-9 |
| Their exports against cutoff 0, and against the reported count and norm | 465 | 178 | terms within 1e-8 |
| 1 against 5 threads, with one cutoff, a list and `accuracy` | 500 | 200 | identical `points` |
| Larger truncated jobs: 5 threads, and `--memory` down to 32 MiB | 80 | | identical, or refused with a prefix of the steps (15 runs) |
| Three workers against `run` | 87 | 38 | identical |
| `extend`; a cluster's `export` | 73; 67 | 19; 16 | identical |
| Refusal for `partition_capacity` on three workers, then `resume` | 33 | | identical errors and `points` |
| Four workers of 96 MiB, with default `resources` | 96 runs, 25 spread | 19, 3 spread | identical, or refused with a prefix (6 runs); workers stayed within 85 MiB |

Of 11,414 error bars in the first row's jobs, 12 were below the true error. None of the 8,863 trusted values missed the
tolerance of 1e-3, and no value's error exceeded `truncated_l1`.

Cutoff 1e-11 took up to five times as long as cutoff 0 on 8-qubit circuits without a symmetry whose operator has all 65,535
terms (2.2 s against 0.45 s, single runs under load).

## Faults under load

At 8a68eaf, the recorders and the injector of `tests/cluster` ran with seeds 0 to 7, three clients, and three or four
workers. The jobs had symmetry groups of order 8 to 48: Hubbard models with one cutoff, with a list of cutoffs, with
`accuracy` (the last two with corrections) and with a capacity that refuses them, an Ising model, and XXZ rings. Seeds 3
and 7 exported, extended and deleted jobs.

The histories hold 70 faults of all 13 kinds of the injector, 144 jobs, 6,442 requests and 124 recoveries.
[promise-audit.md](promise-audit.md) lists the promises with their checks.

| Promise | Result |
|---|---|
| A saved layer is on two machines, and a job never falls behind it | held |
| Results are bit-identical to `run` | held |
| Retained and truncated weight add up to the initial one | held |
| Growth beyond capacity is refused with the counts and an unchanged operator | held |
| Without workers a job pauses, gives no values, and resumes by itself | held |
| Accepted jobs, results, cancellations, priorities, deletions and revocations survive | held |
| Kept operators export and extend bit for bit | held |
| Partial results are a prefix of the result | held, except with `accuracy` |

`check_identical_points` reported 63 progress responses of `accuracy` jobs. Such a response shows the cutoff that the job
has reached, which the result may replace by a finer one, so that check does not apply. Each of the 90 progress responses
of these jobs was compared instead with a single-cutoff `run` at the cutoff that it names, and none differed.

## Not checked

With orbits: network partitions, loss of unsynced writes, hung disks, separate machines, more than four workers, the
30 s limit on stalls, and the checks for quorum loss and leader loss, whose intervals the local injector does not record.
The exact reference was the engine at cutoff 0, not an independent simulator.
