# The layer rule as a default

**Problem.** Eight local workers took 2.3 times the time of `run` with single gates, and 1.4 times with the optional
[layer rule](layer-rule.md). An earlier automatic default was removed for an error ratio of 1.19, above the limit of 1.15.

**Decision.** A job without `truncation.rule` gets the layer rule if its cutoff is at most 2.75e-6 of the observable's norm, a step's angles
are at most 0.032 for quadratic generators and 0.095 for the others, and it has two quadratic layers. The switch is unchanged, so such a job has the
bits of `"rule": "layers"`. That is arithmetic 9. All times here are processor seconds of single runs on a machine with a load of 40 to 100.

## Errors

The references are state vectors in the sector of the particle numbers, from a solver that was written for this and is not in the repository.
`"layers"` and `"gates"` ran with the real switch at 2^20 stored terms. A figure is the ratio of their RMS errors over all steps and 2 to 16 initial
states, as a geometric mean over four cutoffs. The states are random occupations, and at half filling the Neel state too. Cutoffs are from 3e-6 to 1e-6 of
the norm, and a problem ends at 0.8e7 to 2.5e7 stored terms, 2 to 28 steps after the switch. *Late* problems have cutoffs from 2.4e-5 to 6e-6, and run to
time 2 or more. *Fine* ones have 5e-7 to 1e-7.

| Within the default's angles | Step | Ratio |
|---|---|---|
| 3x4, U = 4: Z; the same; kinetic energy of a bond; density in Slater determinants | 0.025; 0.01; 0.025; 0.03 | 1.00; 1.02; 0.92; 1.00 |
| 3x4: double occupancy, U = 2; staggered magnetization of all sites, U = 5 | 0.025; 0.03 | 1.02; 0.91 |
| 3x4, U = -4 with flux, doped | 0.025 | 1.05 |
| 4x4, doped: flux and disorder; torus with t' | 0.03 | 1.05; 1.02 |
| 2x6, U = 4 | 0.025; 0.03 | 1.02; 1.03 |
| Chain of 12 sites: U = 4; 2; 6 | 0.025; 0.03; 0.03 | 1.01; 1.02; 1.03 |
| Late: 3x4; 3x4 with flux and disorder, second order, U = 6; chain | 0.025; 0.03; 0.03 | 0.99; 0.96; 1.03 |
| Fine: 4x5, doped; 12x12 for 20 steps, against single gates at 1.5e-8 | 0.025 | 1.01; 0.99 |

No prefix of the steps of these problems exceeds 1.08, and their peak term counts are at least 0.96 times those of single gates.

| Beyond them | Step | Ratio |
|---|---|---|
| **Chain: U = 6; U = 2** | 0.05 | **1.55; 1.16** |
| **4x4 with flux and disorder, four states;** another realization with 16; 3x4 | 0.04 | **1.18**; 1.09; 1.06 |
| 2x6, U = 4; periodic and second order; U = 2 with a uniform potential | 0.04; 0.06; 0.05 | 1.12 (**1.19** two steps earlier); 1.14; 1.05 |
| Ring of 12; 4x4; 4x4 torus with t', second order | 0.05; 0.04; 0.06 | 0.94; 0.96; 0.98 |
| Six problems on 3x4 sites, with U from 1 to 6, currents and correlations | 0.035 to 0.05 | 0.93 to 1.05 |
| Three late problems on 3x4 sites | 0.04 to 0.05 | 0.94 to 1.05 |
| 3x4: U = 8, second order; U = 12; potentials up to 4; t' and V. Chain, U = 10 | 0.025 to 0.03 | 0.97; 0.87; 0.99; 1.00. 1.05 |

So the errors bound the hopping's angle. The excess arises in the steps after the switch, where the rule changes the norm by up to six times all that
single gates have truncated. Late in a run, that factor is below 0.1.

**One initial state is noisy.** Within the default's angles its ratio lies between 0.69 and 1.60, around a mean of 1. The two rules have different
truncation errors of the same size, so a test of 1.15 on one state can fail without a fault.

Seven further problems never switched, since their small terms stayed too light or they had no plan: U = 0.5, two with large second-order steps, and four with fine
cutoffs on small lattices.

**Not measured:** exact errors above 2.5e7 stored terms ([layer-rule.md](layer-rule.md#midpoint-paths) has 6e7, with the same arithmetic), late steps at the
default's own cutoffs, lattices of three dimensions, and fermionic circuits other than Hubbard models.

## Time and memory

Two threads, with the kernel of 0.7.0 and L2 prefetches, and in parentheses with the vectorized product and sweep. *Required* memory excludes caches.

| Workload | Stages | Seconds: gates | Layers | Required MB: gates | Layers | Peak MB: gates | Layers |
|---|---|---|---|---|---|---|---|
| `hubbard` at 8e-6 | 3 | 20.1 | 17.5 | 480 | 422 | 720 | 499 |
| `hubbard_converged` | 3 | 8.7 (8.8) | 8.5 (7.4) | 300 | 330 | 643 | 465 |
| `hubbard_flux` | 7 | 15.5 | 13.1 | 303 | 317 | 735 | 407 |
| `disordered` at 1.3e-5 | 9 | 26.3 (26.2) | 25.8 (22.4) | 595 | 673 | 1,323 | 793 |
| `periodic` at 1.2e-5 | 21 | 24.1 (26.6) | 26.5 (26.6) | 598 | 830 | 1,253 | 1,046 |

- **The limit of 0.095** allows three parts of a divided layer. On small lattices, five parts took up to 1.7 times the time of single gates, and eight up
  to 1.9 times. With 370 MiB, `periodic` at 1.8e-5 succeeds with single gates, and is refused with the layer rule.
- **The limit of the cutoff** admits the night's large quenches, and leaves `hubbard` at 1e-5 unchanged. It is a job's only measure of size that is known at
  its first step and does not depend on `repeat`. A higher limit may pay in processor time, but its wall time on 32 threads was not measured.
- **The switch is early:** `hubbard` at 9.2e-7 switches after step 22, at 1.2e6 of its 8e8 stored terms.
- **What the limits cost:** on four workers of one thread, `disordered` took 43 s with single gates and 20 s with the layer rule, and `periodic` 41 s and 32 s,
  with a fifth of the exchanges. The night's jobs of these families have steps of 0.04 and 0.06, so they gain only with `"rule": "layers"`.

## Rejected

| Option | Why |
|---|---|
| A later switch at larger steps, by a stricter entry criterion | Its quantity falls too slowly: from 1.37 to 1.28 while `disordered` grows from 1.5e6 to 1e7 terms, and `hubbard` itself starts at 1.36 |
| An earlier return to single gates | The rule's gain over the truncated norm does not predict the error. It is 0.62 in the chain with 1.55, 0.36 in the problem with 1.18, and 0.70 in one with 0.93 |
| A limit on the angle of each gate instead of each step | It admits second-order steps of 0.06, which gave 1.14 |
| A limit on a period's rotation | The chain with 1.16 has 0.087, which is less than admitted problems have |

## What differs now

Lists of cutoffs and `accuracy` keep single gates, so their points can differ from those of a plain job with the same cutoff. So did `partition_capacity` at first, which was
[bug 1310](bug-1310-capacity-changes-default-rule.md). Pilots keep single gates: `estimate` gave 7.2 GB and 9.1e8 terms for `hubbard` at 2.3e-6, which takes 5.9 GB and has 1.08e9.
