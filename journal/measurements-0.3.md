# Measurements of arithmetic 3 on one machine

Idle virtual machines with 32 AMD EPYC cores and 126 GiB, 32 threads. The final runs had family 25 model 1 (Zen 3,
AVX2). Seconds are those of the whole process: the median and range of three alternating runs, unless stated. Bytes are
peak resident memory. The `families` workloads use a seed that nothing was tuned to.

The final engine is 3b52167. The runs against 09dfcf8 used 4a90ab7, after which only the path of `ising` (5346d66) and
the reservation of factor codes (3b52167) changed.

## Against 09dfcf8 (0.2.0)

`python3 -m benchmarks.compare NAMES --no-peer --baseline BINARY`. Every check passed.

| Workload | Order | Terms | Bytes per stored term | Seconds | 09dfcf8 | Gain | Target |
|---|---|---|---|---|---|---|---|
| `hubbard` | 8 | 5.5e7 | 82 | 0.900 (0.870-0.955) | 7.17 (7.11-7.43) | 7.96 | 12, missed |
| `quench_diagonal` | 8 | 1.1e8 | 80 | 1.40 (1.35-1.43) | 12.4 (12.3-12.6) | 8.83 | 8 |
| `quench_large_step` | 8 | 1.5e8 | 128 | 1.53 (1.49-1.59) | 7.74 (7.64-7.75) | 5.07 | 8, missed |
| `hubbard_periodic` | 8 | 3.1e7 | 137 | 0.667 (0.642-0.669) | 2.77 (2.71-2.81) | 4.15 | 8, missed |
| `hubbard_converged` | 8 | 6.0e7 | 103 | 0.516 (0.496-0.521) | 2.57 (2.56-2.60) | 4.97 | 8, missed |
| `quench` | 4 | 1.1e8 | 69 | 3.02 (3.01-3.07) | 14.5 (14.1-14.7) | 4.80 | 5, missed |
| `periodic` | 4 | 1.2e8 | 102 | 3.21 (3.05-3.22) | 11.8 (11.7-12.8) | 3.67 | 5, missed |
| `disordered` | 4 | 1.1e8 | 107 | 3.04 (2.84-3.18) | 12.9 (12.2-14.3) | 4.23 | 5, missed |
| `strong_disorder` | 4 | 1.4e8 | 195 | 4.68 (4.63-4.86) | 12.9 (12.8-13.4) | 2.75 | 3, missed |
| `swap_network` | 8 | 1.5e8 | 128 | 1.77 (1.76-1.80) | 7.97 (7.83-8.12) | 4.51 | 3 |
| `hubbard`, `"symmetry": false` | 1 | 5.5e7 | 63 | 5.29 (5.28-5.36) | 7.24 (6.92-7.33) | 1.37 | 0.95 |
| `hubbard_periodic`, the same | 1 | 3.1e7 | 101 | 2.63 (2.59-2.65) | 2.71 (2.70-2.75) | 1.03 | 0.95 |
| `hubbard_coarse` | 8 | 5.5e5 | 471 | 0.119 (0.118-0.121) | 0.143 (0.137-0.144) | 1.20 | 0.95 |
| `hubbard_2x2` | 1 | 4,096 | | 0.011 (0.010-0.013) | 0.015 (0.015-0.017) | 1.34 | 0.95 |
| `ising`, before 5346d66 | 1 | 6.2e7 | 54 | 3.90 (3.86-3.92) | 3.86 (3.84-3.89) | 0.99 | 0.95 |
| `heisenberg` | 1 | 1.8e7 | 23 | 0.234 (0.234-0.240) | 0.449 (0.446-0.453) | 1.92 | 0.95 |
| `heisenberg_all_branches` | 1 | 2.0e7 | 24 | 0.808 (0.796-0.845) | 2.34 (2.26-2.36) | 2.89 | 0.95 |
| `ansatz` | 1 | 2.6e7 | 35 | 0.680 (0.673-0.689) | 1.55 (1.55-1.59) | 2.27 | 0.95 |
| `hubbard_by_site` | 4 | 1.7e7 | 110 | 0.683 (0.617-0.836) | 0.996 (0.978-1.32) | 1.46 | 0.95 |
| `hubbard_chain` | 4 | 1.2e7 | 141 | 0.507 (0.480-0.508) | 1.23 (1.20-1.25) | 2.43 | 0.95 |
| `hubbard_compiled` | 8 | 1.0e7 | 129 | 0.146 (0.144-0.148) | 0.482 (0.481-0.491) | 3.31 | 0.95 |
| `kicked_ising` | 1 | 3.7e6 | 27 | 0.078 (0.071-0.079) | 0.201 (0.201-0.213) | 2.58 | 0.95 |
| `disorder` | 1 | 1.5e7 | 27 | 0.529 (0.523-0.543) | 0.830 (0.815-0.846) | 1.57 | 0.95 |
| `long_range` | 1 | 1.1e7 | 41 | 1.48 (1.45-1.53) | 1.72 (1.67-1.73) | 1.16 | 0.95 |
| `large_observable` | 1 | 9.0e6 | 41 | 0.249 (0.248-0.258) | 0.309 (0.300-0.311) | 1.24 | 0.95 |
| `weight_limit` | 1 | 6.4e6 | 59 | 0.826 (0.800-0.838) | 0.855 (0.834-0.867) | 1.03 | 0.95 |
| `sweep` | 8 | 4.6e5 | | 0.224 (0.208-0.241) | 0.363 (0.330-0.372) | 1.63 | 0.95 |
| `noisy_ising` | 1 | 4.8e6 | 56 | 0.331 (0.328-0.355) | 0.334 (0.331-0.341) | 1.01 | 0.95 |

Without symmetry, 0.2.0 needs only 39 and 43 bytes per term for the two Hubbard jobs.

The first check against the baseline was a guessed absolute tolerance of 5e-3. Three workloads exceeded it, with 7e-3 to
1.1e-2. The tolerance is now the largest change of the baseline's own values when its cutoff is doubled. Those three use
0.04-0.39 of it, `swap_network` with its single value 0.86, and the others at most 0.11.

## Small inputs

`--small`: 2e3 to 1e5 terms. Medians of seven runs against 09dfcf8, and of five against 313fcf2. The target is 0.95.

| Workload | Milliseconds | Gain over 09dfcf8 | Gain over 313fcf2 |
|---|---|---|---|
| `hubbard`, `quench`, `disordered`, `floquet` | 21, 26, 29, 12 | 1.26, 1.02, 1.13, 1.09 | |
| `periodic`, `heisenberg`, `ansatz` | 43, 8, 24 | 0.92, 0.89, 0.93 | |
| `swap_network` | 222 | 0.61 | |
| `hubbard_chain` | 28 | 0.61 | 0.80 |
| `long_range` | 37 | 0.85 | 0.87 |
| `large_observable` | 157 | 0.57 (at 81d5702) | 0.68 |
| `hubbard_compiled`, `kicked_ising`, `disorder` | 19, 12, 29 | 1.29, 1.17, 0.99 | 0.87, 1.36, 1.28 |
| `hubbard_by_site`, `weight_limit`, `sweep`, `noisy_ising` | 24, 17, 148, 36 | | 1.07, 1.05, 1.05, 1.00 |

Before 4d0ad53, small orbit jobs took 21-26 ms on one thread and 108-230 ms on 32.

## Against 313fcf2

| Workload | Terms | Bytes per term (313fcf2) | Seconds | 313fcf2 | Gain | Target gain; bytes |
|---|---|---|---|---|---|---|
| `gradient`, one point | 1.6e8 | 1.0 (93) | 0.175 (0.172-0.189) | 7.45 (7.38-8.98) | 42.5 | 15; 4 |
| `gradient_12x12`, one point | 1.6e8 | 1.6 (52) | 0.302 (0.292-0.307) | 7.10 (6.95-7.25) | 23.5 | 10; a tenth |
| `hubbard_sweep` | 1.6e7 | 9.5 (203) | 0.306 (0.297-0.325) | 4.20 (4.18-4.24) | 13.7 | 15, missed |
| `hubbard_sweep_6x6` | 1.7e7 | 11.6 (408) | 0.430 (0.416-0.481) | 7.94 (7.57-8.13) | 18.5 | 15 |
| `ansatz` | 2.6e7 | 34.9 (39) | 0.697 (0.679-0.711) | 0.727 (0.725-0.734) | 1.04 | 1.5, missed; 35 |
| `floquet` | 1.2e8 | 17.6 (43) | 1.68 (1.64-1.72) | 5.85 (5.49-5.94) | 3.48 | 4, missed; 18 |
| `heisenberg` | 1.8e7 | 22.9 (32) | 0.248 (0.248-0.249) | 0.284 (0.274-0.286) | 1.14 | 1.3; 18, both missed |
| `kicked_ising` | 3.7e6 | 26.4 (58) | 0.078 (0.074-0.080) | 0.215 (0.214-0.217) | 2.75 | 2; 18, missed |
| `large_observable` | 9.0e6 | 41.4 (42) | 0.244 (0.244-0.278) | 0.207 (0.207-0.229) | 0.85 | 0.95, missed |
| `ising` | 6.2e7 | 63.9 (61) | 2.66 (2.65-3.21) | 2.59 (2.39-2.59) | 0.97 | 0.95 |
| `hubbard` | 5.5e7 | 10.7 (10) | 0.942 (0.929-0.975) | 0.927 (0.919-0.935) | 0.98 | 0.95 |
| `hubbard_coarse` | 5.5e5 | 66.4 (70) | 0.126 (0.124-0.139) | 0.141 (0.120-0.168) | 1.12 | 0.95 |
| `hubbard_converged` | 6.0e7 | 13.3 (13) | 0.521 (0.511-0.526) | 0.502 (0.469-0.507) | 0.96 | 0.95 |
| `hubbard_compiled` | 1.0e7 | 16.9 (17) | 0.143 (0.138-0.150) | 0.139 (0.137-0.151) | 0.97 | 0.95 |

The sweeps' bytes are those of a process with 100 points over the terms of its largest point. Every check in this table
passed. `hubbard_chain` fails the term count check against 313fcf2, which kept 11-14% more terms than 0.2.0; it has 99.9%
of the terms of 0.2.0.

## Memory limit, lists of cutoffs and workers

`python3 -m benchmarks.single_machine memory_limit cutoff_list workers`. Each ratio is over its own alternating runs of
the plain job. The limit and the workers changed no digest, and no job was refused. The workers' figures are single runs
of c287a9a on a noisy host, before c4044f5 halved the frames of short messages.

| Workload | 45 bytes per stored term; target 1.7x | Three cutoffs; 1.8x | Four workers; 1.3x |
|---|---|---|---|
| `hubbard` | 3.65 (3.52-4.02), 4.32x | 1.30 (1.26-1.32), 1.47x | 4.37, 2.54x |
| `quench` | 5.86 (5.62-6.06), 1.90x | 4.45 (4.38-4.50), 1.39x | 6.83, 1.84x |
| `periodic` | 9.08 (8.71-9.53), 2.68x | 4.67 (4.64-4.71), 1.41x | 7.23, 1.89x |
| `disordered` | 11.1 (11.1-11.2), 3.31x | 4.49 (4.43-4.73), 1.34x | 6.15, 1.61x |
| `floquet` | | 2.29 (2.26-2.35), 1.40x | |

## monoprop 0.9.2

`hubbard` takes 0.812 s (0.800-0.843) at 10.8 bytes per term, against 88.2 s (87.2-92.4) at 122: 109x. With the 0.94 s of
the slowest series above it would be 94x.

Single runs of c287a9a, all with passed checks: `hubbard_coarse` 21x, `hubbard_2x2` 1.0x, `ising` 6.6x, `heisenberg` 10x,
`ansatz` 7.1x, `hubbard_by_site` 6.5x, `hubbard_chain` 17x, `hubbard_compiled` 24x, `kicked_ising` 75x, `disorder` 7.9x,
`long_range` 5.8x, `large_observable` 3.8x, `weight_limit` 4.0x, `sweep` 19x.

## Errors against exact values

`python3 -m benchmarks.accuracy.compare_errors BINARY_OF_0.2.0`, with a build from shortly before 81d5702. The ratio is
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
