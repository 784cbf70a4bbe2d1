# Bug 1122: a propagated product shows false long-range order

**Open for entangled states, gradients and kept operators.**

- **Found by:** A model tester, on 12x12 sites with 0.6.0.
- **Symptom:** With one cutoff, the connected spin correlation of two distant sites is as large as that of neighbors: 0.033 for
  sites 12 bonds apart in a chain, at time 0.5 and the cutoff 1e-4.
- **Cause:** The product of two operators loses every pair of terms whose coefficients multiply to less than the cutoff, so it is
  truncated far more than either factor.
- **Fixed part:** [Evaluation from the factors](correlators.md) gives -0.0001 for the tester's job. It needs a pure product state.
- **Also fixed:** With one cutoff, `spin_dot_product` is the sum over three pairs of factors. Its false correlation fell from -0.033 to 6e-7 in
  that chain, and on 12x12 at the cutoff 1e-5 from 0.022 to -3e-5, in 0.16 s instead of 0.08 on a loaded machine. In four small problems
  the RMS error at 1e-4 was 3 to 7 times smaller. The bars of a list of cutoffs were 6 to 30 times as wide as those of the corrected
  product, so a list keeps the product. `test_dot_product_of_distant_spins_shows_no_long_range_order` shows the fix.

## Mixed, tilted and prepared product states

With one cutoff, these have factors too. A qubit on which only one factor acts is replaced by its means. The other terms are grouped by the qubits along Z
that they flip. Within a group, `ProductMoment` eliminates one qubit after another with the Cholesky factor of its moments, so terms merge, and neither all
pairs nor all 2^w amplitudes of a string are formed. Nothing is truncated. Lists of cutoffs keep the corrected product, since the bars of factors are not
calibrated in these states.

The connected correlation, processor seconds and resident MiB, from single runs on a loaded machine. The Hubbard state has densities of 0.9 and 0.1 in Neel
order, after ten steps of 0.05. The Ising state is tilted, after eight steps of 0.1.

| Job, cutoff | 0.8.0 | Factors |
|---|---|---|
| Hubbard chain, 12 bonds apart, 1e-4 | -0.021; 0.02; 15 | -9e-8; 0.02; 15 |
| 12x12, 12 bonds apart, 1e-5 | 0.012; 0.08; 20 | -4e-5; 0.45; 20 |
| 12x12, diagonal neighbors, 1e-5 | 0.0083; 0.09; 20 | -0.0079; 1.4; 33 |
| The same, 1e-6 | -0.014; 1.0; 68 | -0.0078; 20; 78 |
| 10x10 Ising, 10 bonds apart, 1e-4 | 0.0052; 0.07; 16 | 0.0003; 0.09; 17 |
| 10x10 Ising, diagonal neighbors, 1e-5 | 0.0032; 0.5; 20 | 0.0017; 2.2; 105 |

- The time goes into the images of the orbits, and 4% into the elimination. One table of all images took 820 MiB in the fourth row, so the groups are divided
  into batches, at no cost in time.
- A model tester measured 85 times the product's time in a doped mixture on 4x4 (0.02 s against 1.75 s at the cutoff 1e-4), and 7 to 12 times its terms.
- A tilted state has a single group, which one thread of one worker evaluates. A very large job of nearby sites can thus be refused where its product fitted.
- In 60 random jobs on 4 to 8 qubits, the values at the cutoffs 0 and 1e-12 were within 3e-12 of dense matrices. At four cutoffs from 3e-3 to 1e-4, the geometric
  mean of the RMS error was in the median 0.64 times that of 0.8.0. It was above 1.15 times in 8 jobs, and at most 2.2 times, on four spins.
- **Tests:** `tests/local/test_product_state_correlations.py` and `ProductStateFactorsTest`.

## What remains

These still propagate the product. With `accuracy` or a list of cutoffs they have corrected estimates and bars. None of the options was built.

| Case | What a fix needs |
|---|---|
| Fermi seas, other entangled states | No qubit can be eliminated on its own, and distant factors are truly correlated. All pairs of terms would take 1e10 Pfaffians in each step for factors of 1e5 terms |
| Kept operators | The operator has to be the product, so the job needs a second run with the factors, whose operator `extend` needs too |
| Gradients | The backward pass starts from a state. That of a factor would start from the other factor times the state, which is no product state |

**Test:** `test_propagated_product_shows_no_long_range_order`, an expected failure.

A model tester found a higher cost than the above: in a doped mixture on 4x4 sites, the factors took 1.75 processor seconds instead of 0.02. They had
7 to 12 times the product's terms.
