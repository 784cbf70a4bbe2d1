# Time series under a pulse

## Problem

With time-dependent coefficients, the operator for step k passes through the steps k, k - 1, ..., 1, so no two times
share a propagation. The goal was all steps in at most 3 times the last step's time. `current` and `energy` were refused
for such models, and for models with parameters.

## All steps: the goal is missed

`"output_steps": "all"` exists, but each step is still its own propagation. The job below is a 12x12 Hubbard lattice with
U = 8, `time_step` 0.05, 30 steps and a pulse in the first 12. The figures are CPU seconds on one thread of a loaded
machine, and single runs unless several are listed.

| Observable | Truncation | Last step | All steps | Ratio | One gradient of the last step |
|---|---|---|---|---|---|
| Double occupancy of a site | cutoff 1e-4 | 0.21 | 3.0 | 14 | 1.2 |
| The same | cutoff 2e-5 | 2.0, 1.6, 1.7 | 18.3, 16.7, 19.2 | 10 | 33 |
| The same, 16 steps | tolerance 0.01, met for 11 steps | 38 | 212 | 5.7 | |
| Current of a bond | cutoff 5e-5 | 1.9 | 26 | 14 | |
| Energy | cutoff 5e-4 | 0.36 | 5.7 | 16 | |

| Option | Outcome |
|---|---|
| Add w_k O to the operator at each step k, and read the derivatives by w_k from a gradient's two passes | Not built. The last column bounds its cost from below, since the added operators only add terms. A gradient has three columns and no orbit rounds, so at cutoff 2e-5 it alone is slower than all 30 propagations |
| Share the equal steps after the pulse, and copy the operator at each output step | Not built. Each copy still passes through the pulse, where the operator is largest. It would suit a short pulse with a long tail, and needs checkpoints of two operators |
| Coarser cutoffs for early steps | That is more truncation, and a tolerance already does it |

I had expected the gradient's passes to win from about 20 steps on. That idea may still suit a term budget, whose layers
are sparse matrices on a fixed set of strings: their transposes would take the state's values forward in time.

## Operators that follow the point

The reader evaluates the model at each point, and stores that point's terms and summary (`Observable::point_terms`). The
compiler and the error model select them, so runs, checkpoints and the protocol are unchanged. This also gives `energy` in
sweeps and disorder ensembles.

- A value after step k has the coefficients of step k, and the initial state those of step 1.
- The cutoff's unit is one for the job, from the largest magnitude of a coefficient's offsets and scales. A unit for each
  point would make the cutoff 0 where a ramp passes through 0.
- A gradient would lack the derivative of the operator itself, so it is refused if the model has parameters.
- A first version summed the Trotter layers of a `hamiltonian` model, which omit its identity term. The comparison with
  constant models found that.

## Accuracy

The check is a pumped 2x3 lattice with 16 second-order steps, against a state vector. At cutoff 0, double occupancy,
total current and energy agree to 6e-14 at steps 2, 4 and 7. At cutoff 1e-9 the current of step 13 agrees to 1e-7.

| Tolerance | Largest error | Largest error / bar: double occupancy | Current | Energy |
|---|---|---|---|---|
| 0.1 | 0.036 | 0.62 | 0.30 | 0.47 |
| 0.01 | 0.0032 | 0.61 | 1.36 | 0.61 |

One of these 96 values missed its bar: the current of step 13 had an error of 7.0e-4 and a bar of 5.1e-4. The plain value
at that level's cutoff, 3e-8, is off by only 4e-5, so the error is the correction's. That is -5.7e-4, 6.5e-4 and -6.7e-4 at
the cutoffs 2.4e-7, 6e-8 and 3e-8, where the operator is saturated at 4.2e6 terms and the plain errors are below 6e-5. The
changing sign suggests the noise of the correction's sample, which I did not confirm. This is open.
