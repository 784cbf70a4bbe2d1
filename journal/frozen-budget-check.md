# The frozen error bars of term budgets against new exact values

**Question.** The [recalibrated bars](budget-bars-recalibration.md) trusted 58 to 78 steps of the 12x12 quench to 0.01, although small
lattices share a late bias. Do they hold on a lattice that no constant has seen, and above 4e6 terms, where operands are rounded?

**Method.** The estimator is unchanged. The jobs are the Neel quench at U = 4 with 80 steps of 0.025: on 3x6 at site (1, 3), against a
state vector of 2.4e9 amplitudes, and on 4x4 at site (2, 2). They have only `max_terms`, so all levels run all steps, and a temporary patch
wrote out each level. A tolerance changes only where levels end. The unpatched program with a tolerance of 0.01 and the default limit gave
the figures of the row with 1.024e7 terms: 67 trusted steps, and 0.66 bars at step 80.

## The quench is covered

| Job | Terms | Largest error / bar, and its step | Steps trusted to 0.03; 0.01; 0.003; 0.001; 1e-4 | Largest trusted error / tolerance | Error and bar at step 80 |
|---|---|---|---|---|---|
| Sz, 3x6 | 2.56e6 | 0.58 at 80 | 80; 58; 50; 38; 27 | 0.58 | -0.017, 0.030 |
| | 1.024e7 | 0.66 at 80 | 80; 67; 51; 42; 29 | 0.41 | -0.012, 0.019 |
| | 4e7 | 0.79 at 61 | 80; 74; 51; 43; 32 | 0.55 | -0.009, 0.014 |
| Sz, 4x4 | 2.56e6 | 0.56 at 80 | 80; 63; 46; 39; 27 | 0.53 | -0.012, 0.021 |
| | 1.024e7 | 0.54 at 63 | 80; 67; 47; 42; 31 | 0.47 | -0.009, 0.018 |
| | 4e7 | 0.82 at 62 | 80; 79; 54; 45; 33 | 0.67 | -0.007, 0.010 |
| Double occupancy, 3x6 | 2.56e6 | 0.39 at 74 | 80; 55; 42; 36; 21 | 0.28 | -0.005, 0.026 |

The last two rows ended after the fix was written, and are of the frozen program too. I had no time for larger budgets of the double occupancy.

No error exceeds its bar, also at the four smaller budgets from 1e4 on. But on 3x6 the largest ratio rises at each level from 6.4e5 terms on,
where it is 0.24. The error of step 60 is 0.004 at 4e7 terms, and was 0.003 at 6.4e5.

## Other quenches are not

Smaller lattices reach that regime with fewer terms. These are randomly drawn Hubbard quenches of 7 to 14 sites, with U from -4 to 10, four
initial states, and the spin, density, double occupancy or spin correlation of random sites.

| Terms | Runs | Runs with an error above the bar | Largest error / bar | Median of each run's largest ratio |
|---|---|---|---|---|
| 1e4 and 4e4 | 137 | 9 | 2.32 | 0.39 |
| 8e4 and 1.6e5 | 43 | 2 | 1.45 | 0.49 |
| 6.4e5 | 21 | 5 | 2.01 | 0.78 |

The spin correlation of 2x7 at U = 4 errs by 0.0012 at step 38, with a bar of 0.0006. **So the bars shrink faster with the budget than the errors, and
trusted steps can be wrong.**

## Other constants on 12x12

Each row is one run of a patched program. The last cell is the largest change over the bar, for the frozen bars and for those of [bug 1060](bug-1060-late-losses-exceed-bar.md).

| Change | Terms | Largest change of Sz in steps 1-48; 1-80 | In bars |
|---|---|---|---|
| The absorption factor 0.9 instead of 1.25 | 1e7 | 0.0010; 0.0030 | 0.22; 0.13 |
| The factor 1.75 | 2.56e6 | 0.0018; 0.0061 | 0.32; 0.17 |
| The reference's absorption factor 0.6 | 2.56e6 | 0.0008; 0.0022 | 0.14; 0.08 |
| A third of the reference's rows | 2.56e6 | 0.0006; 0.0034 | 0.14; 0.07 |
| No rounding of operands | 1e7 | 0.00002; 0.00003 | 0.02; 0.01 |
| Rounding, which this budget normally lacks | 2.56e6 | 0.00001; 0.00004 | 0.01; 0.01 |
