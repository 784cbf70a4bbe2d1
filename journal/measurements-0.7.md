# Figures of the manual at commit dca369d8

The manual had these figures before [it was rewritten](manual-rewrite.md). They are of several commits.

[benchmarks/README.md](../benchmarks/README.md) describes the workloads and has the full commands. Seconds are those of
the whole process, as the median and range of three alternating runs. Terms are those of the full operator at its peak,
and bytes per term are the peak resident memory over that count. The next section is of 0.6.0, whose plain cutoff jobs take the same
time in 0.7.0, and the four after it are of 0.7.0. The other figures are of 0.3.0 (commit bf41337), unless stated.

## 0.6.0 against earlier commits

Commits a9f9730 (0.6.0) and 34befef, which lacks the speed work of 0.3.0, ran on a virtual machine with 32 AMD EPYC cores
and 126 GiB, on a shared host. The small job is `examples/gradient_sweep.json`, on a cluster from `cluster up --workers 4`.

| Command | Seconds at 34befef | At a9f9730 | Terms at 34befef | At a9f9730 |
|---|---|---|---|---|
| `run` of `hubbard` | 0.97 (0.94-1.09) | 0.79 (0.78-0.80) | 5.5e7 | 5.5e7 |
| `run` of `hubbard_sweep`, with gradients | 0.32 (0.29-0.36) | 0.26 (0.26-0.30) | 1.6e7 | 1.6e7 |
| `run examples/hubbard.json`, with a tolerance | 0.69 (0.62-0.72) | 1.47 (1.44-1.58) | 1.0e7 | 2.1e7 |
| `run` of the [tutorial's job](../docs/tutorial.md#write-the-job) | 0.14 (0.14-0.17) | 0.39 (0.37-0.39) | 7.3e4 | 7.3e4 |
| `submit --output-directory` of 300 small jobs | 2.7 (2.6-3.4) | 4.4 (3.8-4.5) | | |

On another such machine, 300 sequential `POST /v1/jobs` of the small job took 2.7 s (2.5-4.1) at 283b840 (0.4.0), and
2.1 s (2.0-2.3) at e17e51b (0.3.0).

Tolerances cost far more where the [unseen error](../docs/accuracy.md#unseen-error) is large. In single runs, deep CNOT gradients
and repeated gates on four or more qubits took 6 to 20 times as long in 0.5.0 as in 0.4.0. Double excitations on rotated
orbitals take 50 times as long as in 0.5.0. With amplitude damping, or 12 neighbors of each spin, two Ising jobs kept 5
of 15 and 2 of 8 trusted steps.

## Term budgets

The job is `examples/hubbard.json` with 80 steps and a tolerance of 0.01 in Sz. The first two rows are medians of three alternating
runs on 32 AMD EPYC cores (AVX2) of a shared host, at commit 334ee6b9. The third is one run of nearly that commit on virtual machines of
8 cores, with TLS and saves.

| | Seconds | Steps trusted to 0.01 | To 0.001 | Sz at step 40 | 60 | 80 |
|---|---|---|---|---|---|---|
| 0.6.0 | 7.3 (6.5-8.0) | 32 | 19 | none | none | none |
| Default limits: 1e7 terms, 2.3 GiB | 42 (41-42) | 58 | 37 | 0.0430 ± 0.0017 | 0.023 ± 0.010 | 0.014 ± 0.027 |
| `max_terms` 1.6e8, 49 GiB; 16 machines | 342 | 74 | 44 | 0.0437 ± 0.0005 | 0.0279 ± 0.0053 | 0.010 ± 0.013 |

Bars have been compared with exact values up to 1.02e7 terms. With a tolerance of 0.001, 0.6.0 trusts 26 steps. At 1e7 terms, an absorption of
0.72 or 1.4 times the usual, or a third of the reference's rows, moves no value by more than 0.4 bars.

**Sixteen machines do the work of 3.5.** One budget of 1.6e8 terms takes 229 s on them, and 1e7 terms take 55 s on one. They spend twice the
processor time on an entry, and wait for the slowest machine; [journal/time-breakdown.md](time-breakdown.md) has the phases.

With a tolerance of 0.01 and `max_terms` 1e6, the ten `held_out` problems and the 3x4 and 4x4 Neel problems trust 519 steps together, against 302 in
0.6.0. Each trusts 1.39 to 2.0 times as many. At equal processor time, the RMS error of the ten in steps 1-60 is 0.12 to 0.16 of that of 0.6.0. These are single runs.

`python3 -m benchmarks.accuracy.measure_budgets held_out` compares `estimates` with state vectors on ten 4x4 Hubbard problems.
These are geometric means of the RMS errors at commit f6ffbe5, with ten jobs of three threads at a time on 32 cores. The present
selection has errors of 0.00077, 0.0084 and 0.018 at 1e5 terms, in about a tenth more time.

| Truncation | Processor seconds | Steps 1-40 | 41-60 | 61-80 |
|---|---|---|---|---|
| Cutoffs 3e-4, 6e-4 and 1.2e-3, in 0.6.0 | 1.4 | 0.027 | 0.11 | 0.091 |
| A tenth of those | 7.4 | 0.011 | 0.046 | 0.058 |
| A thirtieth | 22 | 0.0074 | 0.034 | 0.030 |
| 1e4 terms | 0.54 | 0.0041 | 0.025 | 0.027 |
| 1e5 terms | 8.3 | 0.00073 | 0.0096 | 0.018 |

Other models gain less. On [17 further families](term-budget-review.md#new-families), against one cutoff of equal
processor time, the errors were about 4 times smaller in the first half of a run, and 1.1 to 1.2 times over all of it.

## The layer rule

The job is `hubbard`. The first two rows are medians of three alternating runs on 32 AMD EPYC cores (AVX2), at commit 226aef09, which switched at 2^16 terms. The others are single runs on virtual
machines of 8 cores, with a switch at 2^23 terms. 0.6.0 ran the last row on other such machines. The rule keeps 14 to 17% more terms.

| Cutoff | Where | Seconds in 0.6.0 | With the [layer rule](../docs/layer-rule.md) | Bytes for each stored term |
|---|---|---|---|---|
| 2.3e-6 | `run` | 9.0 (8.6-9.5) | 12.6 (12.6-12.9) | 65; 43 |
| 2.3e-6 | 8 local workers of 4 threads | 23 (23-28) | 21 (19-21) | 71; 41 |
| 1.8e-6 | one machine, on eight each | 46 (39-54) | 56 (49-74) | 62; 41 |
| 4.5e-7, 2.9e10 terms | 16 machines | 248 | 187 | 47 with the layer rule |

## Features

[journal/feature-speed.md](feature-speed.md) compares the features of `python3 -m benchmarks.features` with 0.6.0.
`python3 -m benchmarks.published` runs two published cases, here on one thread of a loaded AMD EPYC machine:

- The 127-qubit kicked Ising circuit matches two published exact values within 5e-13 at cutoff 0, and five within 9.1e-4 at cutoff 1e-4, in at most 2.8 s.
- The 6x6 Hubbard case at cutoff 3e-5 takes 5.5 processor seconds (4.6-6.6) and 1.5e7 terms. monoprop 0.9.2 takes 77 (73-80) and 1.8e7. Its last steps are not
  converged, and the two differ by up to 5.7e-3.

## Recovery

`benchmarks/recovery_times.py` runs a job on five machines with their own network namespaces, on three cores of a loaded virtual machine, beside three
small jobs a second. The binaries alternated, with three or four runs each. The values are seconds.

| Fault | Until the job advances: 0.6.0 | 0.7.0 | Longest wait of a small job: 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| Worker's machine killed | 3.4 | 1.8-2.5 | 2.9 | 1.3 |
| Worker paused or cut off | 3.4-4.2 | 3.1-3.7 | 0.2 | 2.9 |
| Only its data port cut off | 8.8-9.9 | 9.0-9.1 | 0.3 | 0.1 |
| Leader's machine killed | 9.4-11.3 | 1.7-3.9 | 10.3 | 3.1 |
| The same, with etcd's Raft leader | 15.4-18.1 | 3.8-5.1 | 17.7 | 4.8 |
| Leader's machine cut off | 9.8-10.8 | 7.1-9.6 | 10.2 | 9.3 |
| The same, with etcd's Raft leader | 15.4-18.9 | 8.5-10.1 | 18.9 | 9.9 |

## One machine

All programs use the 32 cores of an idle AMD EPYC virtual machine (Zen 3, AVX2, 126 GiB). `make bench` alternates
paulimesh with monoprop 0.9.2, of which it times only the C++ core, and checks the values. On `hubbard`, paulimesh takes
0.64 s (0.62-0.68) and monoprop 81 s (80-86), **126 times** as long, at 10 and 121 bytes per term. The late values of
`hubbard` are dominated by truncation. In single runs of 15 other workloads, monoprop took 1.2 to 79 times as long, with
a median of 11.

`--baseline` alternates with an earlier binary. This series ran on another such machine:

| Workload | Symmetry order | Terms | Bytes per term | Seconds | Speed-up over 0.2.0 |
|---|---|---|---|---|---|
| `hubbard` | 8 | 5.5e7 | 10 | 0.74 (0.69-0.79) | 9.9 |
| `hubbard`, `"symmetry": false` | 1 | 5.5e7 | 59 | 3.5 (3.3-3.5) | 1.8 |
| `quench` | 4 | 1.1e8 | 18 | 2.2 (2.1-2.3) | 6.0 |
| `periodic` | 4 | 1.2e8 | 26 | 2.3 (2.3-2.4) | 4.8 |
| `disordered` | 4 | 1.1e8 | 27 | 2.5 (2.4-2.5) | 5.4 |
| `strong_disorder` | 4 | 1.4e8 | 51 | 4.45 (4.31-4.48) | 3.0 |
| `swap_network` | 8 | 1.5e8 | 17 | 1.77 (1.71-1.77) | 5.1 |
| `heisenberg` | 1 | 1.8e7 | 23 | 0.20 (0.19-0.21) | 2.3 |
| `ansatz` | 1 | 2.6e7 | 34 | 0.66 (0.66-0.68) | 2.4 |
| `noisy_ising` | 1 | 4.8e6 | 55 | 0.35 (0.34-0.36) | 1.0 |

- `floquet` (1.2e8 terms) takes 1.55 s (1.55-1.57) and 17 bytes per term. `gradient` (1.6e8 terms, order 96) takes
  0.16 s (0.16-0.17) and 1 byte.
- Small jobs mostly take 10-65 ms. Their speed is 0.65-2.7 times that of 0.2.0, and below 0.95 for a third of them.
- With their cache, quenches take 68-196 bytes per stored term. Under a limit of 45 bytes, four of them took 1.6-2.5
  times as long, with identical digests. In single runs of 0.4.0 (recorded in commit bbc33dd) with 32 threads, three pass
  their limit of 1.3 to 1.4 GB by under 4 MiB of the [allowed](../docs/commands.md#run) 16. `hubbard` is refused at its 324 MB,
  and fits with 8 threads.
- Three cutoffs with error bars take 1.4-1.8 times as long as the finest alone.
- Four workers on the machine take 1.6-2.0 times as long as `run` for the quenches of 1e8 terms, and 4.2 times for
  `hubbard`.

`benchmarks.single_machine memory_limit cutoff_list workers` measures the last three.

## Separate machines

Each virtual machine has 8 AMD EPYC cores and 32 GiB. Their speeds differ by up to a factor of two. The network is a
software tunnel that uses their own cores, with 140-200 MB/s for each machine and 3 ms for an empty exchange.
`benchmarks.cluster.run_job` submits the jobs, with TLS and default checkpoints.

| Family | Terms | Seconds on 1 machine | 2 | 4 | 8 |
|---|---|---|---|---|---|
| `quench` | 7.6e8 | 43 (39-44) | 36 (35-53) | 31 (31-44) | 43 (26-62) |
| `periodic` | 7.2e8 | 49 (43-53) | 37 (36-45) | 31 (28-35) | 36 (29-37) |
| `disordered` | 6.8e8 | 52 (41-53) | 37 (36-63) | 29 (26-47) | 19 (17-44) |
| `floquet` | 4.5e8 | 14.5 (13-15) | 15.5 (14-16) | 12.4 (12-17) | 9.7 (9-16) |

Runs overlapped on different machines, and `points` were equal within each row. Messages and the slowest machine limit
the gain. These are single runs of `hubbard`:

| Terms | Machines x cores | Seconds |
|---|---|---|
| 6.1e9 (cutoff 9.2e-7) | 64 x 4 | 76; 285 without symmetry |
| 6.1e8 (38 steps, no symmetry) | 64 x 4 | 33 |
| The same | 500 x 1, one destroyed | 155 (commit b573795) |
| **1.04e11** (cutoff 2.2e-7) | 64 x 8, one destroyed | 894 (commit 5346d66) |

## The night

The [night benchmark](../benchmarks/README.md#the-night) submits 300 jobs of 40 users at once, with up to 6e9 terms.
Meanwhile a light user submits a job of about 25 ms twice a second. Each row is one run on 64 machines, and all results
equal those of another run of its seed.

| Seed | Seconds | Light user, 99th percentile | Estimated over true duration of large jobs |
|---|---|---|---|
| 0 | 116 | 0.46 s | 0.72-1.57 |
| 1 | 117 | 0.51 s | 0.78-1.22 |
| 0, two busy machines destroyed | 124 | 0.54 s | 0.62-1.29 |

The first two take 4.2 and 4.7 times the jobs' estimated processor time under `run`, divided by 512 cores.

## Error bars

`benchmarks.accuracy.calibrate` compares the [bars of cutoffs](../docs/accuracy.md#error-bars) with state vectors and density matrices, at
several tolerances and lists of cutoffs. The bars' constants were chosen with all of its problems and families in view, on
seeds below 300. The coherent and the layered bath families hide a bath's field from the correction. In the ansatz families,
the rotations create the order. The lattice families are kicked, noisy, ramped and variational circuits.

These figures are for commit b4dc65e, with `--max-terms 30000` and the seeds 300 and 301; families with gradients or large
angles have up to 14 more seeds. They omit jobs that took over 5 to 12 s, and do not depend on the machine otherwise. No
error exceeded its bar.

| Group | Values | Largest error / bar | Median bar / error | The same in 0.6.0 |
|---|---|---|---|---|
| tuning problems | 768 | 0.51 | 24 | 31 |
| tuning families | 5,747 | 0.30 | 279 | 147 |
| held-out families | 1,620 | 0.86 | 228 | 217 |
| lattice families | 523 | 0.40 | 85 | 128 |
| coherent families | 60 | 0.88 | 2 | 2 |
| ansatz families | 42 | 0.28 | 55 | 29 |
| derivatives of the tuning problems | 192 | 0.05 | 96 | 916 |
| derivatives of the held-out problems | 108 | 0.02 | 295 | 3,127 |
| derivatives of the tuning families | 336 | 0.67 | 493 | 1,288 |
| derivatives of the held-out families | 1,260 | 0.25 | 4,049 | 36,772 |
| derivatives of the lattice families | 427 | 0.35 | 1,168 | 6,808 |

The families' ratios hide that both errors and bars are smaller than in 0.6.0: the tuning and held-out families meet their
tolerances at over 3 times the cutoff.

`benchmarks.accuracy.calibrate_budgets GROUP` does the same for the [bars of term budgets](../docs/accuracy.md#error-bars-of-term-budgets). It runs 625 terms
and the multiples by 4, and counts each budget from 1e4 on. These figures apply the rule of commit 2d8181f7 to the recorded losses of such runs. The last three rows
were run after the constants were frozen.

| Group | Largest budget | Error above the bar | Largest error / bar | Median bar / error |
|---|---|---|---|---|
| 24 Hubbard problems of 12 to 16 sites; four Neel problems of those | 5e5; 5.1e6 | 0%; 0% | 0.93; 0.81 | 7.0; 6.5 |
| `spin_tuning` | 3e5 | 0% | 0.64 | 8.0 |
| `tuning_families` and `compass_model`, seeds 100 to 111 | 1.2e5 | 0.26% | 1.20 | 6.6 |
| `cutoff_families`, seeds 103 to 111; `distant_defect`, seeds 112 to 189 | 1e4; 4e4 | 0.14%; 1.25% | 1.88; 2.50 | 8.1; 11 |
| `held_out` | 1.6e5 | 0.38% | 1.14 | 6.8 |
| `spin_held_out` | 1.6e5 | 0% | 0.73 | 7.1 |
| `held_out_families`, seeds 320 to 325, and `tuning_families`, 320 to 322 | 4e4 | 0.04% | 1.01 | 6.5 |

On the 3x4 and 4x4 Neel problems, the errors of steps 61-80 are at most 0.81 bars for all budgets from 1e4 to 1.02e7 and 5.1e6 terms.

### Independent problems

No constant of a bar was fitted to the 23 families of `benchmarks.accuracy.measure_independent`, which have 12 to 20 qubits. At commit
65059b3 each ran at seven tolerances from 0.001 to 0.1, with `max_terms` from 1e3 to 3e5. Times are single runs with one thread on a
loaded 32-core Xeon, so a ratio below about 1.3 is noise.

| Reported series | Values | Error above the bar | Largest error / bar | Median bar / error | Trusted values | In 0.6.0 | Processor time / 0.6.0 |
|---|---|---|---|---|---|---|---|
| Budgets, at five settings, with the bars of commit 2d8181f7 | 7,229 | 0.18%; 0.16% of the trusted | 1.21 | 10 | 1,921 | not run | [1.0 to 1.4](level-costs.md) with all-to-all couplings |
| Cutoffs | 3,254 | 0% | 0.97 | 12 | 288 | 240 | 1.0 |
| Derivatives | 588 | 0% | 0.09 | 621 | 87 | 27 | 0.9 |
| Correlators | 475 | 0% | 0.57 | 18 | 464 | | |

Two of the 54 jobs with cutoffs, both of a driven Ising chain, trust one output fewer than in 0.6.0. In the later run of the budgets' families, one job reported cutoffs,
and had a trusted value at 1.46 bars.

## Correlators

The processor time of `paulimesh run --threads 1` for all probes of the open 12x12 Hubbard model, with U = 4 and 16 to 20
steps of 0.05, over that of the source alone. The operators have 2e6 to 8e6 stored terms. Each figure is one run on a shared
32-core machine, and varies by about 15%.

| State | `spin` | `current` | `green` | `otoc` |
|---|---|---|---|---|
| Neel | 1.0 | 1.4 | 1.3 | 1.5 |
| Infinite temperature | 1.1 | 1.3 | 1.2 | 1.3 |
| Densities of 0.4 | 1.2 | 1.5 | 1.4 | |

All 20,736 connected spin correlations take 5 s at cutoff 1e-5, for ten second-order steps.

## Site maps

A 12x12 Hubbard torus has one class, and an open lattice 21. These are the processor seconds of `run --threads 2` for the
spin on that torus at U = 4, with 16 steps of 0.05, as the median of three runs on a shared AMD EPYC:

| State | `truncation` | Distinct states | One site | All sites |
|---|---|---|---|---|
| Neel | `cutoff` 3e-6 | 2 | 2.3 | 2.3 |
| Neel with a hole | the same | 144 | 2.1 | 2.4 |
| Infinite temperature with one spin up | the same | 144 | 2.9 | 2.7 |
| Neel | `cutoff` 1e-4, 3e-5 and 1e-5 | 2 | 1.3 | 1.9 |
| Neel | `max_terms` 2e4 | 2 | 0.9 | 1.6 |

## Formats of each release

Release 0.2.0 is commit 09dfcf8. Commit 313fcf2 lies between it and 0.3.0, as does 34befef, with arithmetic 3 and
records of version 2. Release 0.4.0 is commit 5cd4fc1, 0.5.0 is 2263c22, and 0.6.0 is 9645367.

| Format | 0.2.0 | 313fcf2 | 0.3.0 | 0.4.0 | 0.5.0 | 0.6.0 | 0.7.0 | A reader that meets a later version |
|---|---|---|---|---|---|---|---|---|
| Arithmetic | 1 | 2 | 4 | 5 | 6 | 7 | 8 | computes nothing for the job |
| Records in etcd | 1 | 1, with checksums | 3 | 4 | 5 | 6 | 7 | does not lead |
| Batch of finished runs | 1 | 2 | 2 | 2 | 2 | 2 | 2 | pauses the job |
| Run state | 1 | 2 if packed | the same | the same | the same | the same | the same | fails the run |
| Term chunk | `T` | `T` | `P` | `P` | `P` | `P` | `P`, `B` | fails the run or export |
| Encoded result | none | 1 | 1 | 1 | 1 | 1 | 1 | fails the run or pauses the job |
| State of a run with `accuracy` | none | 1 | 1 | 1 | 1 | 1 | 2 | fails the run |
