# Further Hubbard terms, the kagome lattice, disorder ensembles and batches

A trial of 0.6.0 found that the type `hubbard` rejected V, a Zeeman field, anisotropic hopping and the kagome lattice.
A disorder average took one job file for each seed, and pandas silently averaged 46 of 50 realizations.

## Interactions that are not uniform

A step applies U (n_up - 1/2)(n_down - 1/2) and omits the remaining multiple of the particle number. With a U for each
site, or with V on an open lattice, the remainder is no such multiple. The step now subtracts that of the median site, so
the bulk has no Z rotation and keeps its particle-hole symmetries. A uniform model has the same gates as before: 68 jobs on
nine lattices, with potentials, parameters and gradients, have the `points` of dca369d8.

These are single runs of the mean double occupancy on a 12x12 torus, with U = 4, 10 steps of 0.05, cutoff 1e-5 and one thread:

| Model | Seconds | Stored terms | Terms for each stored one |
|---|---|---|---|
| Plain | 0.35 | 92,488 | 1,118 |
| V = 1 | 1.0 | 228,271 | 1,072 |
| Hopping [1, 0.5] | 0.25 | 21,133 | 1,088 |
| Staggered Zeeman field 0.5 | 0.43 | 98,051 | 1,114 |
| Uniform Zeeman field 0.5 | 0.39 | 92,516 | 1,118 |
| U = 8 on one site | 5.0 | 6,720,669 | 16 |
| Kagome | 0.29 | 254,656 | 367 |

With a tolerance of 1e-2 on 2x3 sites, four quantities and 8 steps, the largest error against a state vector was 0.73 bars
with V, 0.42 with anisotropic hopping and Zeeman fields, 0.38 with a U for each site, and 0.18 on the kagome lattice.

The Zeeman field is along z only. A transverse one would end the conservation of Sz, on which sum rules and Fermi seas rely.

## Kagome sites

A third index for the site in a cell would have changed every map, table and plot. Instead three consecutive columns are a
cell. Four layers could hold the bonds, but the six classes of bonds under translations each form a matching, with the same
number of gates, so a step keeps every translation.

## Ensembles

| Option | Assessment |
|---|---|
| One job for each seed, written by Python | no ensemble from the command line |
| A loop over seeds in the runners | changes the coordinator, the workers and the stored formats |
| The random values as unnamed parameters of a sweep | chosen; only the job reader and the result writer change |

An ensemble has the values of separate jobs, bit for bit. Four seeds on 12x12 with a tolerance of 0.02 took 1.95 to 2.0
processor seconds, and as four jobs 1.95 to 2.1, in three runs each. Twelve seeds on three workers had the `points` of
`run` after a worker was killed.

The tolerance of the mean is a loop in Python, since a job's points are fixed at submission. It stops on its own estimate of
the variance, which could bias it. On two sites with a tolerance of 0.02, 100 ensembles took 16 to 64 seeds. Against a mean
of 20,000 seeds, 96 were within the tolerance at all steps, the worst error was 0.023, and the bars covered 93% and 95% at
the two steps that depend on the disorder.

## Not done

- `spin_dot_product` is not evaluated from factors, so distant pairs have the truncation error of a product.
- The command line prints an ensemble's realizations, and only Python their mean.
- A small job with a tolerance still costs many times its final cutoff, and short queued jobs may lack `estimated_end_at`.
