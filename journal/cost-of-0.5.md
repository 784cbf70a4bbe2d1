# The cost of 0.5.0

Commit e9e1d22 (0.5.0) against 34befef, which lacks the speed work of 0.3.0 and the fixes of 0.4.0. The method is that of
[0.4.0](cost-of-0.4.md#method), except that the tutorial's job ran before the cluster started. Seconds are the median and
range of three alternating runs.

| Part | 34befef | e9e1d22 | Ratio | Ranges overlap |
|---|---|---|---|---|
| `hubbard` | 2.80 (2.39-3.11) | 3.06 (2.26-3.40) | 1.09 | yes |
| `hubbard_sweep` | 0.62 (0.49-0.85) | 0.51 (0.33-0.52) | 0.82 | yes |
| `examples/hubbard.json` | 1.20 (1.15-1.27) | 2.99 (2.88-3.42) | 2.50 | no |
| the tutorial's job | 0.233 (0.229-0.263) | 0.519 (0.448-0.564) | 2.23 | no |
| batch of 300 jobs | 5.86 (5.79-6.06) | 6.71 (6.17-7.23) | 1.14 | no |

The host was busy: the 32 virtual processors together waited for it for 36 to 59 s in each run of 15 to 18 s. 34befef took
1.6 to 3 times as long as in the series of 0.4.0, so the two series cannot be compared. All parts together took 93.4
(90.0-94.4) processor seconds instead of 66.7 (64.9-68.8). The peak term counts equal those of 0.4.0.

The entries of bugs 307 and 330 to 333 have the larger costs for hubs, gradients with error bars, and long gates.
