# Measurements of 0.3.0 on one machine

Commit bf41337 on two idle virtual machines with 32 AMD EPYC cores (Zen 3, AVX2) and 126 GiB, 32 threads. The first ran
the comparisons with 09dfcf8, and the second everything else. Seconds are those of the whole process: the median and range
of three alternating runs, unless stated. Bytes are peak resident memory. Afterwards b573795 changed what an eviction
releases; the runs under a limit were not repeated.

## Against 09dfcf8 (0.2.0)

`python3 -m benchmarks.compare NAMES --no-peer --baseline BINARY`. Every check passed. "Before" is the gain of 4a90ab7.
The target for the bytes per stored term is 100.

| Workload | Order | Terms | Bytes per stored term | Seconds | 09dfcf8 | Gain | Before | Target |
|---|---|---|---|---|---|---|---|---|
| `hubbard` | 8 | 5.5e7 | 78 | 0.742 (0.690-0.792) | 7.33 (7.29-7.33) | 9.87 | 7.96 | 12, missed |
| `quench_diagonal` | 8 | 1.1e8 | 77 | 1.26 (1.22-1.28) | 13.8 (13.7-14.8) | 11.0 | 8.83 | 8 |
| `quench_large_step` | 8 | 1.5e8 | 125 | 1.56 (1.51-1.56) | 8.77 (8.68-9.00) | 5.64 | 5.07 | 8, missed |
| `hubbard_periodic` | 8 | 3.1e7 | 136 | 0.593 (0.568-0.601) | 2.72 (2.72-2.75) | 4.59 | 4.15 | 8, missed |
| `hubbard_converged` | 8 | 6.0e7 | 98 | 0.482 (0.470-0.486) | 2.73 (2.67-2.81) | 5.67 | 4.97 | 8, missed |
| `quench` | 4 | 1.1e8 | 68 | 2.16 (2.10-2.30) | 13.0 (12.9-13.3) | 6.05 | 4.80 | 5 |
| `periodic` | 4 | 1.2e8 | 98 | 2.31 (2.29-2.36) | 11.2 (11.0-11.3) | 4.83 | 3.67 | 5, missed |
| `disordered` | 4 | 1.1e8 | 103 | 2.47 (2.43-2.54) | 13.4 (13.3-13.7) | 5.44 | 4.23 | 5 |
| `strong_disorder` | 4 | 1.4e8 | 196 | 4.45 (4.31-4.48) | 13.4 (13.1-13.6) | 3.00 | 2.75 | 3 |
| `swap_network` | 8 | 1.5e8 | 133 | 1.77 (1.71-1.77) | 9.01 (8.97-9.42) | 5.10 | 4.51 | 3 |
| `hubbard`, `"symmetry": false` | 1 | 5.5e7 | 59 | 3.49 (3.28-3.50) | 6.45 (6.24-6.61) | 1.85 | 1.37 | 0.95 |
| `hubbard_periodic`, the same | 1 | 3.1e7 | 97 | 2.09 (2.01-2.10) | 2.55 (2.53-2.65) | 1.22 | 1.03 | 0.95 |
| `hubbard_off_diagonal` | 4 | 5.5e7 | 72 | 1.23 (1.22-1.26) | 6.75 (6.75-6.80) | 5.50 | | 0.95 |
| `hubbard_flux` | 4 | 3.0e7 | 110 | 0.865 (0.855-0.867) | 4.26 (4.22-4.30) | 4.92 | | 0.95 |
| `hubbard_coarse` | 8 | 5.5e5 | 429 | 0.083 (0.080-0.089) | 0.156 (0.147-0.156) | 1.88 | 1.20 | 0.95 |
| `hubbard_2x2` | 1 | 4,096 | | 0.011 (0.010-0.012) | 0.015 (0.014-0.018) | 1.43 | 1.34 | 0.95 |
| `ising` | 2 | 6.2e7 | 128 | 2.33 (2.28-2.43) | 4.26 (4.09-4.27) | 1.83 | 0.99 | 0.95 |
| `heisenberg` | 1 | 1.8e7 | 23 | 0.197 (0.187-0.205) | 0.454 (0.451-0.460) | 2.30 | 1.92 | 0.95 |
| `heisenberg_all_branches` | 1 | 2.0e7 | 24 | 0.773 (0.750-0.779) | 2.42 (2.38-2.42) | 3.13 | 2.89 | 0.95 |
| `ansatz` | 1 | 2.6e7 | 34 | 0.657 (0.656-0.678) | 1.57 (1.56-1.58) | 2.39 | 2.27 | 0.95 |
| `hubbard_by_site` | 4 | 1.7e7 | 111 | 0.550 (0.535-0.552) | 1.02 (1.00-1.03) | 1.85 | 1.46 | 0.95 |
| `hubbard_chain` | 4 | 1.2e7 | 138 | 0.437 (0.421-0.445) | 1.24 (1.23-1.25) | 2.84 | 2.43 | 0.95 |
| `hubbard_compiled` | 8 | 1.0e7 | 127 | 0.130 (0.111-0.151) | 0.493 (0.481-0.495) | 3.79 | 3.31 | 0.95 |
| `kicked_ising` | 1 | 3.7e6 | 24 | 0.071 (0.068-0.071) | 0.206 (0.205-0.211) | 2.91 | 2.58 | 0.95 |
| `disorder` | 1 | 1.5e7 | 25 | 0.495 (0.486-0.497) | 0.837 (0.829-0.846) | 1.69 | 1.57 | 0.95 |
| `long_range` | 1 | 1.1e7 | 40 | 1.33 (1.28-1.37) | 1.77 (1.76-1.77) | 1.32 | 1.16 | 0.95 |
| `large_observable` | 1 | 9.0e6 | 38 | 0.183 (0.166-0.220) | 0.319 (0.302-0.329) | 1.74 | 1.24 | 0.95 |
| `weight_limit` | 1 | 6.4e6 | 58 | 0.828 (0.823-0.848) | 0.870 (0.866-0.882) | 1.05 | 1.03 | 0.95 |
| `sweep` | 8 | 4.6e5 | | 0.092 (0.088-0.131) | 0.367 (0.349-0.393) | 3.97 | 1.63 | 0.95 |
| `noisy_ising` | 1 | 4.8e6 | 55 | 0.351 (0.339-0.356) | 0.349 (0.329-0.355) | 0.99 | 1.01 | 0.95 |

Without symmetry, 0.2.0 needs only 39 and 43 bytes per term for the two Hubbard jobs.

The first check against the baseline was a guessed absolute tolerance of 5e-3. Three workloads exceeded it, with 7e-3 to
1.1e-2. The tolerance is now the largest change of the baseline's own values when its cutoff is doubled. `swap_network`,
with its single value, uses 0.86 of it, and the others at most 0.39.

## Small inputs

`all families --small --repeats 7`: 33 jobs of 25 to 5e5 terms, which take 9-171 ms. The target is 0.95, and the highest
gains are 2.65 over 09dfcf8 and 3.59 over 313fcf2. The slowest of a job's runs often takes 1.4 times as long as the fastest.

| Baseline | Misses |
|---|---|
| 09dfcf8 | 11: `long_range` 0.65, `gradient_12x12` 0.66, `hubbard_coarse` 0.69, `hubbard_off_diagonal` 0.76, `disorder` 0.78, `heisenberg` 0.82, `swap_network` 0.84, `gradient` 0.86, `hubbard_periodic` 0.90, `ansatz` 0.92, `hubbard_chain` 0.946 |
| 313fcf2 | 8: `gradient_12x12` 0.65, `long_range` 0.73, `disorder` 0.82, `large_observable` 0.86, `noisy_ising` 0.87, `ansatz` 0.90, `heisenberg` 0.935, `strong_disorder` 0.945 |

## Against 313fcf2

| Workload | Terms | Bytes per term (313fcf2) | Seconds | 313fcf2 | Gain | Target gain; bytes |
|---|---|---|---|---|---|---|
| `gradient`, one point | 1.6e8 | 1.0 (93) | 0.163 (0.156-0.171) | 7.43 (7.34-9.16) | 45.5 | 15; 4 |
| `gradient_12x12`, one point | 1.6e8 | 1.6 (52) | 0.290 (0.276-0.302) | 7.11 (6.77-7.18) | 24.5 | 10; a tenth |
| `hubbard_sweep` | 1.6e7 | 9.5 (204) | 0.236 (0.229-0.241) | 4.21 (4.06-4.27) | 17.8 | 15 |
| `hubbard_sweep_6x6` | 1.7e7 | 12.1 (410) | 0.317 (0.309-0.357) | 8.13 (8.04-8.36) | 25.7 | 15 |
| `ansatz` | 2.6e7 | 34.5 (39) | 0.669 (0.662-0.693) | 0.750 (0.743-0.764) | 1.12 | 1.5, missed; 35 |
| `floquet` | 1.2e8 | 16.7 (43) | 1.55 (1.55-1.57) | 5.55 (5.46-5.59) | 3.58 | 4, missed; 18 |
| `heisenberg` | 1.8e7 | 23.2 (32) | 0.199 (0.192-0.201) | 0.287 (0.285-0.308) | 1.44 | 1.3; 18, missed |
| `kicked_ising` | 3.7e6 | 24.1 (58) | 0.075 (0.073-0.082) | 0.225 (0.224-0.232) | 3.01 | 2; 18, missed |
| `noisy_ising` | 4.8e6 | 55.3 (56) | 0.372 (0.369-0.373) | 0.352 (0.351-0.360) | 0.944 | 0.95, missed |
| `hubbard` | 5.5e7 | 10.1 (11) | 0.846 (0.805-1.34) | 1.08 (1.05-1.50) | 1.27 | 0.95 |

The other 13 standard and wide workloads gain 1.00-2.90. The quench families were not run against 313fcf2. The host was
busy during the series of `hubbard`. The sweeps' bytes are those of a process with 100 points over the terms of its largest
point. `hubbard_chain` fails the term count check against 313fcf2, which kept 11-14% more terms than 0.2.0; it has 99.9%
of the terms of 0.2.0. Every other check passed.

## Memory limit, lists of cutoffs and workers

`python3 -m benchmarks.single_machine memory_limit cutoff_list workers`. Each ratio is over its own alternating runs of
the plain job. The limit and the workers changed no digest, and no job was refused.

| Workload | 45 bytes per stored term; target 1.7x | Limit and resident MB | Three cutoffs; 1.8x | Four workers; 1.3x |
|---|---|---|---|---|
| `hubbard` | 1.77 (1.72-1.85), 2.53x | 324, 335 | 1.11 (1.08-1.11), 1.64x | 2.93 (2.31-2.99), 4.16x |
| `quench` | 3.79 (3.77-3.80), 1.61x | 1,294, 1,323 | 3.27 (3.27-3.30), 1.44x | 4.68 (4.57-4.71), 1.98x |
| `periodic` | 4.96 (4.96-5.38), 1.94x | 1,378, 1,402 | 3.75 (3.74-3.88), 1.51x | 5.04 (4.85-5.09), 1.98x |
| `disordered` | 5.74 (5.60-5.80), 2.13x | 1,312, 1,344 | 3.80 (3.73-4.05), 1.38x | 4.35 (4.32-4.47), 1.62x |
| `floquet` | | | 2.73 (2.15-2.81), 1.83x | |

`run` promises at most 16 MiB above its limit, and three jobs exceeded that. The cause was not established. Threads may
pass `check_resident_memory` together, before any of them has touched its pages.

## monoprop 0.9.2

`hubbard` takes 0.640 s (0.619-0.677) at 10.1 bytes per term, against 80.7 s (80.5-85.6) at 121: 126x, with a goal of 150x.
Its five other series have medians of 0.68-0.85 s, which would give 95-120x.

`make bench BENCH_ARGUMENTS="--repeats 1"` exits with 0 after 194 s. Its single runs: `hubbard_coarse` 38x,
`hubbard_converged` 38x, `hubbard_2x2` 1.2x, `ising` 12x, `heisenberg` 12x, `ansatz` 8.3x, `hubbard_by_site` 5.7x,
`hubbard_chain` 11x, `hubbard_compiled` 19x, `kicked_ising` 79x, `disorder` 7.8x, `long_range` 4.1x, `large_observable`
4.5x, `weight_limit` 3.5x, `sweep` 38x.

## Errors against exact values

`python3 -m benchmarks.accuracy.compare_errors BINARY_OF_0.2.0`, with a build from shortly before 81d5702 (arithmetic 3). The ratio is
the geometric mean, over cutoffs halved from 1e-3, of the RMS error over that of 0.2.0. Its limit is 1.15, and that of the
term ratio 0.9. Every problem with orbits ends above 2^21 terms, from which addends may be rounded. For lattice means,
0.2.0 gets the cutoff divided by the site count; a first run without that compared different cutoffs.

| problem | group order | cutoffs | terms | error ratio | range | at finest cutoff | lowest term ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `doped_hubbard_3x4` | 8 | 8 | 6,855,387 | 0.985 | 0.90-1.03 | 1.03 | 0.998 |
| `hubbard_3x4` | 8 | 8 | 5,975,422 | 0.995 | 0.97-1.03 | 1.00 | 0.977 |
| `critical_ising_4x5` | 1 | 7 | 5,201,960 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `density_wave_3x4` | 8 | 8 | 10,368,808 | 0.992 | 0.93-1.04 | 0.98 | 0.995 |
| `brickwork_4x5` | 1 | 4 | 11,176,900 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `hole_4x4` | 16 | 10 | 5,623,526 | 0.983 | 0.84-1.24 | 0.84 | 0.996 |
| `kicked_ising_4x5` | 1 | 5 | 13,741,282 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `xxz_4x5` | 1 | 6 | 8,317,136 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `large_step_hubbard_3x3` | 8 | 6 | 10,955,086 | 1.005 | 0.94-1.20 | 0.94 | 0.997 |
| `depolarized_ising_2x5` | 1 | 14 | 262,144 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `stripe_correlation_3x4` | 16 | 9 | 10,828,185 | 0.981 | 0.84-1.11 | 1.01 | 0.992 |
| `floquet_ising_3x6` | 4 | 4 | 5,496,602 | 0.989 | 0.97-1.02 | 0.99 | 1.014 |
| `tilted_ising_mean_3x6` | 4 | 8 | 7,339,334 | 0.975 | 0.94-1.01 | 0.98 | 0.999 |
| `domain_wall_chain_18` | 1 | 5 | 5,319,817 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `damped_xy_3x3` | 1 | 14 | 262,142 | 1.000 | 1.00-1.00 | 1.00 | 1.000 |
| `mean_double_occupancy_3x4` | 48 | 7 | 11,223,986 | 1.005 | 0.98-1.07 | 0.99 | 0.985 |
| `attractive_mean_2x6` | 96 | 7 | 12,673,424 | 0.995 | 0.91-1.06 | 1.01 | 0.944 |

## The remaining jobs against 313fcf2

4a0e960 on a machine with 32 Zen 5 cores, in three alternating runs. Every check passed. `hubbard_off_diagonal` misses
0.95x, although its ranges overlap. [orbit-rounds.md](orbit-rounds.md#second-tuning) has the attempts at its kernel.

| Workload | Seconds | 313fcf2 | Gain |
|---|---|---|---|
| `hubbard_off_diagonal` | 2.09 (1.97-2.35) | 1.83 (1.75-2.32) | 0.878x |
| `hubbard_periodic` | 0.718 (0.693-0.821) | 1.02 (0.974-1.03) | 1.43x |
| `hubbard_flux` | 1.2 (1.15-1.27) | 2.92 (2.51-2.98) | 2.43x |
| `quench` | 3.26 (2.87-3.58) | 4.07 (3.95-4.3) | 1.25x |
| `quench_diagonal` | 1.41 (1.32-1.49) | 2.34 (2.06-2.42) | 1.66x |
| `quench_large_step` | 1.93 (1.8-2.5) | 9.16 (8.43-9.46) | 4.74x |
| `periodic` | 2.95 (2.88-2.95) | 10.8 (10.7-11.3) | 3.65x |
| `disordered` | 3.2 (3.01-3.23) | 10.6 (10.3-10.9) | 3.31x |
| `strong_disorder` | 5.77 (5.55-6.19) | 13.8 (13.7-14.3) | 2.39x |
| `swap_network` | 2.18 (2.17-2.22) | 8.83 (8.52-9.33) | 4.06x |
| `floquet` | 1.34 (1.32-1.38) | 5.16 (5.07-5.35) | 3.87x |
| `ansatz` | 0.644 (0.643-0.646) | 0.758 (0.716-0.798) | 1.18x |
| `heisenberg` | 0.229 (0.211-0.236) | 0.358 (0.356-0.362) | 1.56x |
| `kicked_ising` | 0.0747 (0.0726-0.0888) | 0.247 (0.247-0.283) | 3.31x |
| `noisy_ising` | 0.353 (0.314-0.368) | 0.349 (0.311-0.367) | 0.987x |
