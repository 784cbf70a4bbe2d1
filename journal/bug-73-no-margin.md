# Bug 73: a Néel quench is 1.1 tolerances off

**Found by.** A model tester.

**How it showed.** A 2x4 quench gave 0.1973 ± 0.0064 for 0.2045 at the tolerance 0.0065.

**Cause.** The constants were fitted so that the largest errors just reach the bars, and the refinement stops at the
first bar within the tolerance.

**Fix.** Each estimated bar has a margin of 1.5. A margin in the stop rule alone would not cover lists of cutoffs, or
runs that a limit ends. The bound from `truncated_l1` needs none, and stored jobs keep their bars.

**Test.** `neel_quench_exceeds_met_tolerance.py`.

**Cost.** Some tolerances need one more cutoff; journal/error-bars.md has the figures.
