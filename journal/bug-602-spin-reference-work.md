# The spin reference's work ignored the term budget

**Problem.** Jobs with tiny budgets spent over 19 s in `CumulantEvolution`. The pair limit was 64 per qubit over the mean
number of gates of a factor. It ignored the integration steps, the weights of the gates, the number of states, and that the
pairs of a star all lie on its hub.

**Fix.** `EvolutionSchedule` counts the work of each qubit up to the horizon, from the stages that the evolution runs. A pair
costs three times the work of its two qubits. The former limit only lists the candidates. `select_pairs` ranks them by
2 x (distance - 1) + the distance from the observable, and selects whole ranks within 2^27 + 4,096 x `max_terms` units.
More than four states share four times that. An evolution that ends early runs a second time.

## Options

- **One limit for all ranks** took 0.03 s on the three chains below, but left them without a correction, since their
  observables cover all sites. On the lattices below a correction is worth a factor of 4 to 30. So the means and rank 0 may
  take four times the limit.
- **Means alone** when rank 0 does not fit was not built: they gain nothing ([measurements](spin-reference.md)).
- **Dividing the limit by the state count** was not built: two states would then have other estimates than each alone.
- The weights of the work model and of the rank are estimates from the code, and were not tuned.

## Measurements

Processor seconds of single runs with one thread, on a loaded machine.

| Job | Before | After |
|---|---|---|
| Ising chain of 600, two states, mean spin, 1 term | over 19 | 1.3 |
| The same, energy, 2e4 terms | over 19 | 1.3 |
| XY chain of 600, 10 terms | 7.7 | 0.44 |
| 320 qubits, gates of weight 40, 100 terms | 17 | 0.04, no reference |
| 65 qubits, gates of weight 30, two states, 1e6 terms | 4.9 | 5.2, within the limit |
| Star of 1,000, 1e4 terms | 0.57 | 0.62 |
| Ising 4x4, 200 states, 500 terms (wall time) | 6.0 | 2.8 |
| Heisenberg 4x4, 200 states, 1e4 terms | over 70 | 55 |

The last job spends its time in the string evaluator, which is proportional to states x terms x symmetry images. That is
unchanged.

`spin_tuning` at 1e4 terms has the same errors in all printed digits. The next table has 1,000 times the RMS difference from
the former estimates at 2e5 terms, at 1e3 / 1e4 terms, measured with one limit for all ranks.

| Problem | Values | Before | After |
|---|---|---|---|
| Ising 12x12, one site | 19 / 4.9 | 3.6 / 0.33 | 3.6 / 0.31 |
| Ising 20x20, one site | 18 / 4.8 | 3.7 / 0.28 | 3.6 / 0.44 |
| Ising 12x12, mean | 40 / 6.4 | 3.2 / 0.55 | 3.2 / 0.58 |
| XXZ 10x10, one site | 1.2 / 0.08 | 0.04 / 0.02 | 0.04 / 0.01 |

The 200 Ising states gave 2.4, 0.69 and 0.62 against a cutoff of 1e-4.

## Found in review

The midpoint rule lengthens a precessing spin by up to 2e-4 in a step. A stored mean could exceed 1, and the product of many
means grows exponentially with the weight. Stored cumulants are now clamped to [-1, 1].
