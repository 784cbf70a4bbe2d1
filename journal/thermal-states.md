# Thermal states

A new user could not start from any finite temperature. Two kinds of state now do: a `fermi_sea` with a `temperature`,
and `thermal`, the Gibbs state of a Hubbard model. Times are single runs with 2 threads on a shared, loaded AMD EPYC.

## Thermal Fermi sea

It is a mixed Gaussian state, and nothing that evaluates a Slater determinant assumed purity, so only the occupations
changed. The state is grand-canonical, since a fixed particle number is not Gaussian. Below 1e-6 of the hopping, rounding
errors of the energies would split a degenerate level, so such a temperature is refused.

At cutoff 0 it agrees with exact diagonalization of 2x3 within 8e-15. The bars were compared with exact quenches of 2x3:
U = 2, 4 and 8, random potentials, three observables and 12 steps of 0.08. These are the largest errors, in bars:

| Temperature | Cutoffs 4e-3, 1e-3 and 2.5e-4 | Tolerance 3e-3 with `max_terms` 2e4 |
|---|---|---|
| 4 | 0.26 | 0.26 |
| 1 | 0.52 | 0.90 |
| 0.3 | 0.54 | 0.95 |
| 0.02 | **1.27** | **1.61** |

The last row is an open fault of the bars and not of the temperature: the ground state gives 1.27 and 1.63, also before
this change. The correction of a budget of 3,000 terms lowered the largest error in 9 of the 12 jobs, and raised it in all
three others at U = 8. A first test assumed that it always helps, and failed on 2x2 at U = 4.

A state with its own hopping reads `model` again with those fields replaced. That needs no second description of the
model's terms, and Gibbs states use it for their own interaction and potentials.

## Gibbs states

### Options

| Option | Why not, or result |
|---|---|
| Propagate the identity's Pauli strings in imaginary time | Not built. The operator is a product over the whole lattice. By count, 12x12 has 1,056 hopping strings of coefficient beta / 2, so at beta 0.1 their 2e8 triple products exceed a cutoff of 1e-4. It would also need hyperbolic rotations in the kernels, whose checks assume a conserved norm |
| A table of all expectation values | Not built. It ends at about 6 sites |
| Propagate free fermions in imaginary time through sampled auxiliary fields | Chosen. Each sample is a Gaussian operator, so the state is one more `PreparedState`, and the engine, its checkpoints and its corrections are unchanged |

The price is a statistical error: values agree with the exact ones only within `state_errors`, even at cutoff 0.

### Design

- Eight independent Markov chains become eight states of the job, and the result writer averages them. Their spread gives
  each value its own error at each time, whatever the autocorrelation. The bar is 4.5 standard errors, plus the 1-norm
  times the sum of the slices' bias and 1 / `samples`.
- The last part was added after a miss: without hopping, at U = 8 and beta 2.5, the double occupancy was 7.5e-6 with a
  bar of 1.5e-5, and is 2.3e-5. No chain had drawn the rare fields that carry it.
- The bias of the slices was computed exactly on 2x3, for U from -4 to 16 and beta from 0.1 to 2. The formula in
  `plan_sampling` follows its two leading terms. In nine further cases the largest bias was 0.3 to 0.75 of the formula.
- Every process that reads the job samples it, so a temperature that is out of reach is refused at submission, and
  correlators have their initial values. That limits sampling to 7e10 operations, on one thread. Sampling on the workers
  would reach lower temperatures on large lattices, but needs a stored format for the samples.
- The slices are multiplied without a stabilizing decomposition, so beta times the sum of U and the largest orbital energy
  is at most 26. Within that limit the mean sign was at least 0.89 on all single lattices that were tried.
- Above beta U = 5, each sweep also proposes to negate a site's whole field, as a precaution against frozen moments. Those
  moves take one product of all slices each, which sets the limit on large lattices. Their gain was not measured.
- Each sample also counts with its spins exchanged, if the Hamiltonian has that symmetry. That doubles the evaluation, and
  lowered the standard error of one spin's Z from 0.04 to 0 at half filling.
- A tolerance uses term budgets although there are eight states. The unseen error of a cutoff adds the chains' noise on
  all truncated strings without signs: on 12x12 at cutoff 1e-5 its bar was 0.155, against 0.020 in a thermal Fermi sea.
  With cutoffs alone, tolerance 0.1 had not finished after 100 s. With budgets it took 22 s.
- The truncation gets half of a tolerance. With all of it, a job missed 0.05 with a state error of 0.02.

### Calibration

| Comparison with exact values of 2x3 | Values | Beyond the bar | Largest, in bars |
|---|---|---|---|
| Time 0: U = 0, 4 and 8, beta 0.1 to 2, two fillings, 20 seeds with U; energy, density, double occupancy, spin correlation | 1,640 | 0 | 0.91 |
| Quenches from U = -4 to 8 and beta 0.1 to 2: cutoffs 2e-3 and 5e-4 | 384 | 0 | 0.70 |
| The same with tolerance 3e-3 and `max_terms` 1e4 | 384 | 0 | 0.42 |
| Single Pauli strings at time 0, in nine cases with 20 seeds | 720 | **2 or more** | **1.73** |

The last three rows precede the term 1 / `samples`. The misses are at beta 2, with U = 8 and -4, where the samples have
heavy tails. In the first row the median errors were 3.5e-4 for the mean double occupancy and 2.0e-3 for the spin
correlation. On a 6x6 torus at U = 4 and beta 1.25, 40 runs of 128 samples were within 0.81 bars of the mean of four runs of 2,048,
so 16 sweeps suffice as a warm-up there.

## Time on 12x12

The double occupancy of one site of the open lattice, for 10 steps of 0.05 at U = 6, in wall seconds of `run`:

| State | Cutoff 1e-5 | `max_terms` 1e5 | Tolerance |
|---|---|---|---|
| Neel | 0.14 | 0.97 | 1.6 for 3e-3 |
| Fermi sea | 0.24 | 0.96 | 3.5 for 3e-3 |
| The same at temperature 0.5 | 0.17 | 0.95 | 2.8 for 3e-3 |
| Gibbs state of U = 4 at temperature 1, with 256 samples | 9.9 | 14 | 17 for 0.04 |

Sampling takes 6 to 8 s of the last row, and its bars are 0.015 to 0.026. `submit` took 13 s, since the client and the
coordinator both sample. The lowest temperature on 12x12 is 0.8 at U = 4, and 1.6 at U = 8.
