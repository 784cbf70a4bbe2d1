# The cost of 0.6.0

Commit a9f9730 (0.6.0) against 34befef, by the method of [0.5.0](cost-of-0.5.md). Seconds are the median and range of three
alternating runs.

| Command | Seconds at 34befef | At a9f9730 | Terms at 34befef | At a9f9730 |
|---|---|---|---|---|
| `run` of `hubbard` | 0.97 (0.94-1.09) | 0.79 (0.78-0.80) | 5.5e7 | 5.5e7 |
| `run` of `hubbard_sweep`, with gradients | 0.32 (0.29-0.36) | 0.26 (0.26-0.30) | 1.6e7 | 1.6e7 |
| `run examples/hubbard.json`, with a tolerance | 0.69 (0.62-0.72) | 1.47 (1.44-1.58) | 1.0e7 | 2.1e7 |
| `run` of the tutorial's job | 0.14 (0.14-0.17) | 0.39 (0.37-0.39) | 7.3e4 | 7.3e4 |
| `submit --output-directory` of 300 small jobs | 2.7 (2.6-3.4) | 4.4 (3.8-4.5) | | |

The host was quiet: the virtual processors waited for it for 0.1 to 0.6 s in each run. All parts together took 81.0
(80.6-82.0) processor seconds instead of 61.2 (59.8-63.7). The entries of bugs 410 to 413 have the larger costs of their
error bars.

## Commit b7446a2 against 34befef

b7446a2 has the fixes of bugs 435 to 504. The method is the same, without the tutorial's job. Each time includes the start of
a Python interpreter, which reads the clock.

| Command | Seconds at 34befef | At b7446a2 | Ratio |
|---|---|---|---|
| `run` of `hubbard` | 1.01 (1.01-1.02) | 0.84 (0.83-0.86) | 0.83 |
| `run` of `hubbard_sweep` | 0.43 (0.41-0.47) | 0.37 (0.36-0.38) | 0.87 |
| `run examples/hubbard.json` | 0.71 (0.71-0.93) | 1.50 (1.41-1.53) | 2.1 |
| `submit --output-directory` of 300 small jobs | 3.0 (2.8-3.1) | 3.2 (3.2-4.0) | 1.07 |

All parts together took 64.4 (62.0-64.8) processor seconds instead of 57.6 (55.1-59.3).
