# Bug 1124: a Gibbs state's transverse correlation missed its bar

- **Found by:** A model tester, before Gibbs states were released.
- **Symptom:** On a half-filled chain of 4 sites at U = 12 and T = 1, the spin correlation along x was -0.0042 ± 0.0020 for
  -0.0194, with the tolerance 0.005 reported as met. The same correlation along z was right.
- **Cause:** The fields couple to Sz. The transverse correlation comes from rare fields with very large values. All eight chains
  miss them together, so their spread is smallest when the value is most wrong. Time evolution gives every observable such strings.
- **Fix:** Temperatures below |U| / 4 are refused with that cause. The flips of a site's whole field served only lower ones, and are gone.
- **Tests:** `test_transverse_correlation_is_within_its_bar_at_the_lowest_temperature`, which failed before in both cases.

## Misses by beta U

The correlation along x of half-filled chains of 2 and 4 sites, for beta 0.5, 1 and 2 and 48 seeds: 288 values in each cell, with the
largest error in bars.

| beta U | 128 samples | 1,024 samples |
|---|---|---|
| 2 | 0 (0.90) | 0 (0.79) |
| 3 | 0 (0.95) | 0 (0.73) |
| 4 | 2 (1.22) | 4 (1.17) |
| 4, other seeds | 0 (0.99) | 0 (0.95) |
| 5 | 10 (1.87) | 2 (1.21) |
| 6 | 13 (1.91) | 6 (1.97) |
| 7 | 16 (1.90) | 12 (1.71) |
| 8 | 38 (3.01) | 22 (1.92) |
| 10 | 56 (3.77) | 41 (3.16) |
| 12 | 66 (6.57) | 67 (4.83) |

At 4, 0.5% of the values miss, where the bar's t distribution allows 0.3%. My first guess was a limit of 8, where the tester had
seen no miss in 20 seeds.

## Options

| Option | Outcome |
|---|---|
| More samples | Eight times as many hardly help, as the table shows |
| An allowance that grows with beta U | Not built. It would be a fit to this one correlation, and would widen every observable's bar |
| Sample with a weight that includes the size of the Green's functions, and reweight | Not built. One factor for a whole lattice loses its overlap as the lattice grows |
| Fields that couple to the charge | Not built. For a repulsion they are imaginary, and have a phase problem away from half filling |

## Cost

The lowest temperature rises from 0.8 to 1 on 12x12 at U = 4, and from 0.27 to 1.5 on two sites at U = 6.

Three tests used temperatures that are now refused. Two cases of the quench moved to beta |U| of 4 and 2, with their limits unchanged; at
beta U = -4, the density's bar was 0.19 for an error of 0.002. The refusal for cancelling signs has lost its test: of 12 states of six
triangles at the new limit, the lowest mean sign was 0.98. That state now tests that negative signs are counted.
