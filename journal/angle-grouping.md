# Rounds of widely different angles

**Problem.** A molecule of 12 orbitals took 1,020 ns for each pair and 830 bytes for each term. It has 200 rounds in a step,
and a typical one has two angles near 1e-2 among 40 that are 10 to 1,000 times smaller. Orbit rounds list and test all gates of
a round for each term that its largest angle might branch.

| Option | Decision |
|---|---|
| Sort the gates by angle, and end each source's list early | Not built: a source that grows needs its list extended, on every worker in the same sub-round |
| Split the round into rounds of descending angles | Chosen: the gates commute, equal angles stay together, and the engine is unchanged |

A dynamic program over octaves of angles minimizes the sum of largest angle x (gate count + overhead) + scan time. Single runs of
8 steps on one thread of a loaded machine, where equal runs differ by 20%:

| Overhead; scan time; least gain | Seconds | MB |
|---|---|---|
| no split | 5.0 | 139 |
| 4; 0.01; 1.5 | 1.8 | 56 |
| 4; 0.1; 1.5 | 1.5 | 59 |
| 1; 0.001; 1.2 | 2.2 | 59 |
| 8; 0.03; 2 | 2.1 | 59 |
| 16; 0.1; 1.3 | 2.3 | 59 |
| 30; 0.03; 1.2 | 2.3 | 57 |

The optimum is flat. The choice is 4, 0.05 and 2. Uniform disorder has a modelled gain of about 1.4, so it is not split, and gets no further
message phases. `feature-speed.md` has the final times. The largest remaining part is the cosines of 40 sweeps in a step, which
have no factor codes, and then the parser.

**Accuracy.** For four molecules of 5 to 8 orbitals, the RMS error against a cutoff of 1e-7 or 1e-8 is 0.95 to 1.01 times that
of 0.6.0, as geometric means of eight cutoffs, and at most 1.09 times. Term counts are at least 98%.
