# Bug 75: the half-step run stops early without a warning

**Found by.** A model tester.

**How it showed.** The last `trotter_errors` was null, with `stop_reason` `tolerance` and no warning.

**Cause.** The warning counted only the points' own runs.

**Fix.** If those meet the tolerance and a half-step run does not, the warning says so and names the limit.

**Test.** `HalfStepRunThatMissesTheToleranceGivesAWarning`. `half_step_run_misses_without_warning.py` tries six
limits, and fails unless at least one stops only the half-step run.

**Cost.** None.
