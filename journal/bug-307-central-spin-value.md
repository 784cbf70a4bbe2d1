# Bug 307: a central spin's value meets its tolerance and is 5 bars off

- **Found by:** A model tester.
- **Symptom:** With 60 bonds and a last layer that commutes with the observable, the tolerance 0.01 gave -0.6721 ±
  0.0098 for -0.6212. Ten of about 1,700 similar circuits missed their bars, by up to 5.3 times.
- **Cause:** There were four.
  1. Only quadratic gates and initial states joined modes into the groups of the Gaussian reference, and a mean field on
     a pair in two groups was omitted. So the reference spin did not precess. That explains seven of the ten misses.
  2. Bonds of over four modes have no mean field at all, and the hub's bound assumed that they had one.
  3. The position error omitted the strings that enter a round. Their error cancels only to first order, and only if
     none of their branches is expanded.
  4. The position error was the mean of about eight paths for each string, whose noise could cancel it.
- **Fix:** `connect_mean_field_pairs` merges groups until they hold every pair that a mean field rotates. `analyze_hubs`
  counts the whole angle of a gate of over four modes. `PositionSampler` samples all strings, and omits the paths that
  cancel in pairs, which were most of the noise. The position error includes two standard errors of the sample.
  Sampling every branch also covered the ten circuits, but takes time quadratic in a string's gates.
- **Tests:** In `tests/faults/physics`, `central_spin_value_meets_tolerance_falsely.py`,
  `long_majorana_bonds_exceed_bar.py` and `central_spin_value_exceeds_bar_at_large_angles.py` for causes 1 to 3.
  `ThePositionErrorIncludesTheNoiseOfItsSample` and `test_position_error_of_a_string_with_many_bonds` for cause 4. The
  calibration has the new layered bath families.
- **Cost:** The job above stops at `max_terms`. Jobs with a hub and many repetitions take up to 4.3 times as long. The
  table has the calibration's tolerance jobs, before and after this fix and that of bug 330, from one run each on a
  loaded machine.

| Group | Trusted steps | Tolerances met | Processor seconds |
|---|---|---|---|
| tuning problems | 426 → 424 | 8 → 6 of 39 | 146 → 171 |
| held-out problems | 298 → 297 | 6 → 6 of 33 | 489 → 459 |
| tuning families | 17221 → 17218 | 321 → 321 of 360 | 494 → 718 |
| held-out families | 5147 → 5147 | 189 → 189 of 220 | 343 → 359 |
| coherent families | 3086 → 3087 | 84 → 84 of 140 | 399 → 1110 |
| ansatz families | 203 → 203 | 115 → 115 of 180 | 153 → 236 |

On 2,500 values of circuits with layers of up to 3 radians, the first two changes left 4 misses, of up to 2.1 bars. All
four changes leave none, and none in 2,551 values of other seeds.

Merged groups can make the tables too large to keep, so that each repetition builds them again. A chain of 150 qubits
with correlated hopping over 20 sites and 100 repetitions took 0.2 processor seconds with 34befef, and was now stopped
after 57 s. It checks for cancellation every 0.04 s or sooner. With 600 qubits it took 6.3 s instead of 1.0.
