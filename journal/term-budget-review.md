# Independent review of term budgets

The reviewer wrote none of the code. The review took half an hour on three cores of a loaded machine, so times are
approximate. It ran on four builds: 4f622ba, 2e6957c, 9432b9a and c3a29dd. Only the reproductions and 89 random jobs ran on
the last, which has the fixes.

## Bugs

| Bug | Job | Before | At c3a29dd |
|---|---|---|---|
| 600: corrections were computed up to the reference's horizon, of up to 1e9 periods | 3x4 Hubbard or 4x4 Heisenberg, 10 steps of 1e-8 | over 12 s, or a refusal at 2 GiB | under 0.1 s |
| 601: a dropped angle's square was rounded up to 2^-36 for the absorption | `rx(1.5707963268)` 1,000 times, 1e6 terms | 0.99524 instead of 1 | 1 |
| 602: the spin reference's time does not follow the budget or the step count | Ising star of 1,000 qubits, one step | over 25 s | 0.3 s |
| The same | Ising chain of 600 sites, 3 steps of 0.01, one term | over 25 s | **still over 12 s** |
| The same | 65 to 511 qubits, gates of weight 20 to 40, at most 100 terms | 8 s to over 15 s | not run again |
| 603: candidates that tie with the threshold were unbounded | Ising star of 3,000 qubits, 5 steps, 1e4 terms | over 12 s | 6 s |
| 604: the least expected magnitude was compared with one path, although many add up | 8 qubits, all pairs, angles of 0.08, 1e6 or 1e9 terms | error 2.5e-3 | 5e-6 |

Each initial state has its own reference. At 4f622ba, 200 states of 4x4 spins and 100 of a 3x4 Hubbard model each took over
12 s at 1e4 terms.

## Differential tests

| Jobs | Count | Checked against |
|---|---|---|
| Random, spin and fermionic circuits of up to 8 qubits, embedded in up to 4,096. Clifford gates, preparations, mixed states, coefficients of 1e-290 to 1e100, up to 130 repetitions, budgets of 1 to 1e9 | 1,160 | state vectors and density matrices |
| Periodic circuits with small angles, most of which have a correction | 804 | the same |
| Lattice models of up to 600 sites, with up to 2e5 terms | 106 | norms, the observable's range, and variants |
| Small models with six kinds of initial state each | 187 | a cutoff of 1e-7 |
| Cutoff jobs, at 4f622ba only | 310 | state vectors, and the `points` of 0.6.0 |

- No job crashed or raised an `AccountingError`. The norms balanced, and `truncated_l1` bounded every error.
- Of 541 jobs with at least 1e6 terms, 527 were within 1e-6 of the observable's norm, and 12 more within 1e-5. The other
  two were bugs 601 and 604.
- About 3,900 runs with other threads, instruction sets and memory limits had equal `points`. So did the first steps of
  about 1,450 runs with a smaller `repeat`.
- 1,880 exports had the stated count and norm and, without a preparation, the stated values.
- Every cutoff job had the `points` of 0.6.0.
- About 70 written jobs covered hubs, long observables, odd Majorana gates, groups of order 1,024, empty layers, the
  identity, conserved terms, sweeps, time dependence, `output_steps`, OpenQASM, molecules, 20,000 observable terms and 1e5
  repetitions. Ten or so of them had an exact reference; the others were only checked for failures and time.

On the small models the correction usually reduces the error several times. It made the error of `energy` up to 80 times
larger for spin models with 30 to 240 terms: from 3e-4 to 0.025 on an Ising chain of 9 sites.

## New families

Each has 16 to 18 qubits and 25 to 100 steps, and a state vector as its reference. None was used to choose a constant.
The observables have magnitudes of about 1. The runs are long enough that every method is inaccurate at their end.

The build is 9432b9a, on one thread. The table has the processor seconds and the RMS errors over all steps of `values`,
`estimates` and a cutoff job of equal processor time, interpolated between cutoffs a factor of 2 apart. The early gain is
the cutoff's error over that of `estimates` in the first half of the steps. A + marks a time that no cutoff job reached,
which favors the budget. Each job ran once.

| Family | 1e4 terms: seconds | `values` | `estimates` | Cutoff | Early gain | 1e5 terms: seconds | `values` | `estimates` | Cutoff | Early gain |
|---|---|---|---|---|---|---|---|---|---|---|
| anderson_star_9 | 0.5 | 0.083 | 0.041 | 0.030 | 9.3 | 4.1 | 0.056 | 0.008 | 0.011 | 5.8 |
| central_spin_17 | 0.4 | 0.117 | 0.151 | 0.116 | 2.1 | 4.0 | 0.052 | 0.065 | 0.053 | 1.6 |
| cluster_ising_18 | 0.5 | 0.024 | 0.038 | 0.022 | 0.5 | 4.8 | 0.012 | 0.011 | 0.009 | 0.4 |
| disordered_heisenberg_18 | 1.6 | 0.026 | 0.016 | 0.025 | 4.4 | 43.0 | 0.017 | 0.006 | 0.004 | 0.5 |
| hubbard_pair_hopping_2x4 | 0.7 | 0.209 | 0.044 | 0.133 | 2.9 | 13.5 | 0.034 | 0.067 | 0.060 | 2.9 |
| hubbard_u16_2x4_current | 1.3 | 0.039 | 0.039 | 0.043 | 2.7 | 31.7+ | 0.090 | 0.051 | 0.010 | 3.2 |
| ionic_chain_9_dt0.15 | 0.4 | 0.074 | 0.052 | 0.090 | 3.2 | 5.5 | 0.081 | 0.032 | 0.035 | 1.0 |
| j1j2_ring_18_dimers | 0.4 | 0.047 | 0.040 | 0.033 | 8.6 | 4.2 | 0.029 | 0.002 | 0.009 | 33.3 |
| kicked_ising_3x6 | 0.3 | 0.076 | 0.076 | 0.063 | 0.6 | 3.0 | 0.053 | 0.053 | 0.052 | 0.8 |
| kitaev_chain_18 | 0.8 | 0.124 | 0.031 | 0.088 | 49.2 | 13.1 | 0.081 | 0.023 | 0.040 | 47.3 |
| kitaev_honeycomb_field_18 | 0.3 | 0.138 | 0.118 | 0.131 | 2.0 | 4.0 | 0.078 | 0.049 | 0.047 | 3.3 |
| long_range_ising_18 | 0.3 | 0.108 | 0.040 | 0.090 | 9.5 | 4.3 | 0.201 | 0.019 | 0.182 | 14.7 |
| rydberg_chain_18 | 1.3 | 0.063 | 0.045 | 0.017 | 4.9 | 16.7 | 0.013 | 0.007 | 0.003 | 10.8 |
| spinless_tV_3x6 | 0.3 | 0.257 | 0.077 | 0.270 | 60.4 | 14.5+ | 0.188 | 0.052 | 0.149 | 13.4 |
| spinless_tV_strong_3x6 | 2.0 | 0.358 | 0.388 | 0.098 | 0.1 | over 60 | | | | |
| triangular_hubbard_3x3_order2 | 0.4 | 0.112 | 0.073 | 0.123 | 5.9 | 3.4 | 0.034 | 0.049 | 0.102 | 39.2 |
| triangular_xy_3x6 | 0.2 | 0.080 | 0.090 | 0.065 | 1.2 | 3.5 | 0.037 | 0.041 | 0.042 | 1.7 |

| Error over that of `estimates`: geometric mean, and families above 1 | 1e4 terms | 1e5 terms |
|---|---|---|
| Cutoff job, first half | 3.5; 14 of 17 | 4.2; 12 of 16 |
| Cutoff job, all steps | 1.1; 9 of 17 | 1.2; 8 of 16 |
| `values`, first half | 3.9; 14 of 17 | 4.5; 12 of 16 |
| `values`, all steps | 1.5; 11 of 17 | 2.2; 11 of 16 |

- A budget gains about 4 times while errors are small, and on average little over a whole run. The kicked model has no
  correction.
- With strong interactions it can lose: 4 times for spinless fermions at V = 8 t, 5 times for the current at U = 16, and
  over 2 times for the Rydberg chain.
- Ten times the terms made `estimates` worse in two families, the pair hopping and the current at U = 16.
- Ten times the terms took 8 to 48 times as long.

## Not run

Sanitizers; budgets that hold more than 2e5 terms; more than 7 threads; a comparison of each exported coefficient with the
exact operator; the accuracy of `estimate`; the Python interface. Cutoff jobs were not compared on a cluster, on large
models, or on wide Clifford circuits.
