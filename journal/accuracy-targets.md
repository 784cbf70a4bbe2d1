# The accuracy targets of term budgets, measured

These targets had not been run. All figures are single runs on four cores of a loaded AMD EPYC, with the
[recalibrated bars](budget-bars-recalibration.md).

## Trusted steps of exact problems

The tolerance is 0.01 and `max_terms` is 1e6, with one thread. The target was 1.6 times the steps of 0.6.0, and never fewer.

| Problem | Steps in 0.6.0; now | Processor seconds | Largest trusted error now | Largest error / bar now, over all steps |
|---|---|---|---|---|
| `neel_u4_3x4` | 27; 48 | 7.5; 30 | 0.0023 | 0.37 |
| `neel_u4_4x4` | 28; 49 | 9.6; 32 | 0.0030 | 0.38 |
| `neel_u2_4x4` | 36; 69 | 12; 34 | 0.0010 | 0.21 |
| `neel_u8_4x4` | 22; 34 | 5.1; 39 | 0.0036 | 0.44 |
| `doped_u4_4x4` | 31; 54 | 8.9; 48 | 0.0006 | 1.16 |
| `disorder_u4_4x4` | 26; 43 | 9.2; 28 | 0.0006 | 0.45 |
| `stripes_u6_4x4` | 28; 39 | 8.0; 55 | 0.0014 | 0.18 |
| `neel_u4_onsite_zz_4x4` | 23; 37 | 14; 82 | 0.0009 | 0.33 |
| `neel_u4_neighbor_zz_4x4` | 19; 32 | 8.9; 41 | 0.0036 | 0.54 |
| `doped_u4_onsite_zz_4x4` | 25; 42 | 35; 45 | 0.0007 | 0.41 |
| `next_hopping_u8_torus_4x4` | 17; 34 | 23; 64 | 0.0026 | 0.43 |
| `attractive_flux_4x4` | 20; 38 | 6.3; 35 | 0.0006 | 0.91 |

The sums are 302 and 519, a factor of 1.72. The stripes gain only 1.39, and the Neel state at U = 8 only 1.55.

## Errors at equal time

These are geometric means over the ten `held_out` problems. The cutoffs are c, 2c and 4c, and each problem counts with the better of its
`values` and `estimates`.

| Truncation | Processor seconds | RMS error in steps 1-60 |
|---|---|---|
| 0.6.0, c = 3e-4; 6e-5; 2e-5 | 0.97; 3.3; 7.0 | 0.067; 0.043; 0.025 |
| 1e4; 4e4; 1.6e5 terms | 0.35; 1.4; 8.3 | 0.0105; 0.0070; 0.0036 |

With a power law between the cutoffs, the ratio is 0.12 at 1.4 s and 0.16 at 8.3 s. The target was 0.2.

## The conditions for 80 steps

The bars cover steps 61-80 of both Neel problems at every budget. The largest errors over their bars are:

| Lattice | Budgets | Ratios |
|---|---|---|
| 3x4 | 1e4 times the powers of 4, up to 1.024e7 | 0.61, 0.81, 0.37, 0.34, 0.78, 0.59 |
| 4x4 | 2e4 times the powers of 4, up to 5.12e6 | 0.45, 0.19, 0.31, 0.59, 0.68 |

The bars' factors were fitted with these runs in view. Both problems err by over 0.01 in Sz at step 80, at their largest budgets too.
Whether 12x12 has that bias is unknown, so 80 steps are not claimed.

These are the bars of 12x12 when every level runs all steps.

| Terms | Steps trusted to 0.01; 0.001 | Sz at step 60 | 80 | Largest distance from 5e8 terms at seven steps from 40 on, in bars |
|---|---|---|---|---|
| 1.6e5 | 45; 28 | 0.033 ± 0.025 | -0.013 ± 0.059 | 0.43 |
| 6.4e5 | 56; 33 | 0.026 ± 0.014 | 0.006 ± 0.044 | 0.31 |
| 2.56e6 | 56; 36 | 0.026 ± 0.011 | 0.020 ± 0.033 | 0.58 |
| 1e7 | 58; 37 | 0.023 ± 0.010 | 0.014 ± 0.027 | 0.34 |

The earlier bars trusted 48 and 34 steps at 1e7 terms. The factors were frozen before any bar of 12x12 was computed with them.
The job with a tolerance of 0.01 and default limits trusts 58 steps too, in 483 processor seconds.

At 1e7 terms, other constants move the values by less than their bars. The changed runs are of commit fb25081 with a temporary patch.

| Change | Largest change of Sz in steps 61-80 | In bars | Over all steps, in bars |
|---|---|---|---|
| The absorption factor 0.9; 1.75 instead of 1.25 | 0.0030; 0.0040 | 0.23; 0.22 | 0.34; 0.40 |
| A third of the reference's rows | 0.0018 | 0.12 | 0.35 |
| The reference's absorption factor 0.7 | 0.0012 | 0.07 | 0.28 |

The larger budgets were not run with such changes.

## The bar at a large interaction angle

On 3x4 with `time_step` 0.2, the first step's bar at U = 8 is still 11 times that at U = 7.8, against a target of 10. Its error is 4.7 times as
large: 5.8e-5 against 1.2e-5, from a cutoff of 1e-7. No constant was changed for that.
