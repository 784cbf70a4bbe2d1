# The cost of 0.4.0

Commit 283b840 (0.4.0) against e17e51b (0.3.0), which isolates the fixes, and against 34befef, which also lacks the speed
work of 0.3.0. Seconds are the median and range of three alternating runs without a warm-up. A ratio is that of the medians.
The [last section](#commit-80de3dd-against-34befef) has the later commit 80de3dd.

## Against e17e51b (0.3.0)

| Part | e17e51b | 283b840 | Ratio | Ranges overlap |
|---|---|---|---|---|
| `hubbard` | 0.789 (0.714-0.823) | 0.723 (0.689-0.845) | 0.92 | yes |
| `hubbard_sweep` | 0.244 (0.218-0.262) | 0.280 (0.230-0.290) | 1.15 | yes |
| `examples/hubbard.json` | 0.640 (0.572-0.788) | 1.33 (1.11-1.44) | 2.08 | no |
| batch of 300 jobs | 2.92 (2.69-2.98) | 4.04 (3.24-4.57) | 1.38 | no |
| 100 `submit` commands | 2.62 (2.29-2.94) | 2.83 (2.52-3.12) | 1.08 | yes |
| 300 HTTP submissions | 2.11 (1.98-2.33) | 2.69 (2.52-4.06) | 1.28 | no |

This series was noisy. The virtual processors waited for the host for 2.7, 2.1 and 0.1 s in the runs of 283b840, and for
0.1, 0.2 and 1.5 s in those of e17e51b, so the ratios may be too high. The last run of 283b840 was its fastest in every part.

## Against 34befef

| Part | 34befef | 283b840 | Ratio | Ranges overlap |
|---|---|---|---|---|
| `hubbard` | 0.893 (0.879-1.025) | 0.688 (0.681-0.993) | 0.77 | yes |
| `hubbard_sweep` | 0.308 (0.296-0.330) | 0.249 (0.216-0.264) | 0.81 | no |
| `examples/hubbard.json` | 0.585 (0.554-0.607) | 1.11 (1.10-1.33) | 1.89 | no |
| batch of 300 jobs | 2.85 (2.51-3.07) | 3.69 (3.34-3.74) | 1.29 | no |
| 100 `submit` commands | 2.54 (2.51-2.61) | 2.86 (2.78-2.90) | 1.13 | no |

The processors waited for 1.4 s in the first run of 283b840, and for about 0.1 s in the others. HTTP submissions were not
measured here: the script requested a route that does not exist.

## Observations

- The tolerance job peaks at 21,497,700 terms, against 10,312,954 in both earlier commits. `hubbard` has 55,054,719 in all
  three, and `hubbard_sweep` 16,101,900 against 16,061,676.
- An HTTP submission takes 9.0 ms, against 7.0 ms in 0.3.0. A confirmation now takes two etcd transactions, but no
  measurement separates that from the other fixes.
- Values and error bars were not compared. Large jobs on a cluster, several machines, recovery and memory were not measured.

## Method

Each series had its own virtual machine with 32 AMD EPYC cores (family 25, AVX2), 126 GiB, ext4 and etcd 3.4.23. It ran
nothing else, but its host was shared. Both commits were built there with `make build`. Times are wall-clock times of the
whole command, in this order:

1. `paulimesh run --quiet JOB` for the output of `python3 -m benchmarks.workloads hubbard`, that of `hubbard_sweep` (the
   energy and gradient at 100 points), and `examples/hubbard.json` (tolerance 1e-3). The files were equal in all commits.
2. On a new cluster from `paulimesh cluster up --workers 4`, `paulimesh submit DIRECTORY --quiet --output-directory OUTPUT`
   for 300 copies of `examples/gradient_sweep.json` with distinct names. Every run wrote 300 results.
3. `paulimesh submit --quiet JOB` for 100 of those files, sequentially. This includes each process's start and TLS handshake.
4. 100 sequential `POST /v1/jobs` of that example to each of the three coordinators, on an established connection of
   `benchmarks.control_clients.ApiConnection`.

In parts 3 and 4 the client waits only for the confirmation, and the jobs run meanwhile.

## Commit 80de3dd against 34befef

80de3dd includes the fixes of bugs 212, 245, 246, 286 and 287. The method is that of parts 1 and 2, on another such
machine. The job of docs/tutorial.md ran last, with `run`, beside the idle cluster. Parts 3 and 4 were not repeated.

| Part | 34befef | 80de3dd | Ratio | Ranges overlap | Peak terms of 34befef | Of 80de3dd |
|---|---|---|---|---|---|---|
| `hubbard` | 0.924 (0.912-0.962) | 0.751 (0.748-0.770) | 0.81 | no | 55,054,719 | 55,054,719 |
| `hubbard_sweep` | 0.344 (0.330-0.347) | 0.253 (0.251-0.282) | 0.74 | no | 16,061,676 | 16,101,900 |
| `examples/hubbard.json` | 0.690 (0.654-0.723) | 1.38 (1.38-1.42) | 2.00 | no | 10,312,954 | 21,497,348 |
| batch of 300 jobs | 2.81 (2.43-3.30) | 4.12 (3.93-4.17) | 1.47 | no | | |
| the tutorial's job | 0.147 (0.139-0.166) | 0.289 (0.236-0.304) | 1.97 | no | 73,021 | 73,021 |

The processors waited for the host for 0.24 to 0.34 s in each run. All 300 jobs of every batch succeeded.

- `examples/hubbard.json` meets its tolerance at all 20 steps in both commits. It ends at the cutoff 1.2e-7 instead of
  2.4e-7, and its last value is 0.11147 ± 0.00051 instead of 0.11152 ± 0.00073.
- The tutorial's job has the same final cutoff and last value, 0.21373, and meets its tolerance at all six steps. Its last
  bar is 0.0017 instead of 0.0011. No measurement shows why it takes longer.
- The last value of `hubbard` is equal. The energy at the first point of `hubbard_sweep` is -6.6177 instead of -6.6008;
  the workload's check value is -6.6413 ± 0.0516.
- No part is a gradient with error bars, so the cost of the fixes of bugs 286 and 287 is only in their own entries.
