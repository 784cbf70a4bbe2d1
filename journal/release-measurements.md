# Measurements of the release on one machine

The one-machine figures of the manual were of several commits. These are all of a38c2fd7 (0.7.0).

Each of the two comparisons ran on its own idle virtual machine with 32 AMD EPYC cores (family 25, model 1: Zen 3, AVX2) and 126 GiB,
on a shared host. Both commits were built with `make build`, and ran alternately three times without a warm-up. Seconds are the median
and range of the whole process. Both binaries got the job files of a38c2fd7, from `python3 -m benchmarks.workloads NAME`.

## Against 0.6.0 (9645367)

### The 12x12 quench

The job is `examples/hubbard_80_steps.json` with `"accuracy": {"tolerance": 0.01}`, under the default limits.

| | 0.6.0 | a38c2fd7 |
|---|---|---|
| Seconds | 7.14 (7.13-7.65) | 36.2 (34.3-38.1) |
| Steps with values | 32 | 80 |
| Steps trusted to 0.01 | 32 | 58 |
| Leading steps with bars within 0.001 | 19 | 37 |
| Sz at step 60 | none | 0.0232 ± 0.0105 |
| Sz at step 80 | none | 0.0141 ± 0.0270 |
| Peak stored terms | 2.24e7 | 1.00e7 |
| Peak memory, GiB | 2.38 (2.36-2.40) | 2.31 in each run |

The target was 50 steps in 30 s. **The step count is met, and the time is missed** by 6 s. I did not time a smaller `max_terms`.

### Fixed cutoffs

The term counts and the last values are the same in both commits, to the three and at least four digits that I printed. Bytes are the median peak
resident memory for each stored term. The check values of `benchmarks.compare` were not evaluated.

| Workload | Terms | Stored | Seconds in 0.6.0 | At a38c2fd7 | Bytes in 0.6.0 | At a38c2fd7 |
|---|---|---|---|---|---|---|
| `hubbard` | 5.51e7 | 7.19e6 | 0.746 (0.729-0.808) | 0.712 (0.703-0.719) | 77.7 | 76.9 |
| `hubbard`, `"symmetry": false` | 5.52e7 | 5.52e7 | 3.82 (3.77-3.96) | 3.88 (3.52-3.93) | 58.5 | 58.7 |
| `quench` | 1.11e8 | 2.88e7 | 2.36 (2.28-3.30) | 2.36 (2.25-2.38) | 68.4 | 68.4 |
| `periodic` | 1.17e8 | 3.06e7 | 2.65 (2.56-2.86) | 2.62 (2.32-2.70) | 98.2 | 98.1 |
| `disordered` | 1.12e8 | 2.92e7 | 2.75 (2.74-2.80) | 2.68 (2.46-2.81) | 102.9 | 102.2 |
| `heisenberg` | 1.80e7 | 1.80e7 | 0.193 (0.191-0.206) | 0.204 (0.164-0.208) | 23.3 | 23.4 |
| `ansatz` | 2.74e7 | 2.74e7 | 1.03 (1.00-1.06) | 1.02 (0.887-1.04) | 38.0 | 38.1 |
| `noisy_ising` | 4.79e6 | 4.79e6 | 0.352 (0.342-0.359) | 0.353 (0.325-0.384) | 55.5 | 54.1 |

The median times differ by less than 6%. Only the ranges of `hubbard` do not overlap, and its 5% are less than the difference between
the two machines, so I count no gain and no loss.

**`ansatz` is slower than the manual said.** At bf41337 (0.3.0) it took [0.657 s](measurements-0.3.md), with 2.6e7 terms of 34 bytes,
on another machine of this type. That is a factor of 1.55, while the other workloads that the manual listed differ by 1.0 to 1.2.
Release 0.6.0 already has the present time. I did not run bf41337 alternately, or search for the cause.

### The layer rule

The job is `hubbard` at cutoff 2.3e-6. Single gates keep 9.97e8 terms (1.28e8 stored), and `"rule": "layers"` keeps 1.08e9 (1.38e8).
The workers are those of `cluster up --workers 8 --threads 4`, and their time is that of `submit --wait` with `resources.workers` 8.

| Where | Commit and rule | Seconds | Bytes per stored term | Peak memory, GiB |
|---|---|---|---|---|
| `run` | 0.6.0 | 9.43 (8.96-9.77) | 64.9 | 7.72 |
| `run` | a38c2fd7, single gates | 9.12 (8.31-9.23) | 64.9 | 7.73 |
| `run` | a38c2fd7, layers | 11.2 (10.4-12.0) | 42.7 | 5.47 |
| 8 workers | 0.6.0 | 23.4 (22.0-26.3) | 71.1 | 8.46 |
| 8 workers | a38c2fd7, single gates | 21.3 (20.4-26.8) | 71.7 | 8.53 |
| 8 workers | a38c2fd7, layers | 15.2 (14.2-15.4) | 41.0 | 5.26 |

The layer rule takes 1.23 times as long under `run`, and 0.71 times as long on the workers. In each round it ran second, on the same cluster.
The last values, which are not converged, are -0.0417 with single gates and -0.0514 with layers.

## Against 0.2.0 (09dfcf8) and monoprop

The job is `hubbard`, with 32 threads. The time of monoprop is that of its C++ core, from `benchmarks.time_monoprop` with
`--majorana --inline-width 12`. The manual has this comparison's time of `hubbard`, which is the worse of the two.

| Program | Seconds | Over a38c2fd7 | Terms | Peak memory, GB | Step 20 | Step 40 |
|---|---|---|---|---|---|---|
| a38c2fd7 | 0.758 (0.730-0.773) | 1 | 55,054,719 | 0.56 | -0.20786 | -0.10005 |
| 0.2.0 | 7.24 (6.94-7.81) | 9.5 | 55,356,580 | 2.18 | -0.20800 | -0.10056 |
| monoprop 0.9.2 | 93.1 (92.1-95.9) | 123 | 57,506,024 | 6.96 | -0.20798 | -0.10006 |

## Not repeated

The manual names the commits of its other figures: term budgets against state vectors, monoprop on other workloads, lists of cutoffs,
recovery times, the soak and the error bars.
