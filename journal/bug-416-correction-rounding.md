# Bug 416: the correction's rounding error exceeds the bar under many small rotations

**Found by.** A model tester, as misses of up to 2.3 bars with an unknown cause.

**How it showed.** With angles of 0.00026, the plain value was 1e-8 off and the corrected one 6e-6, with the bar 4.7e-6.

**Cause.** `TermExpander` multiplied a string's cosines in single precision. Equal angles have equal rounding errors, of
up to 3e-8 for each gate, while the bar allows 1e-7 for each repetition.

**Fix.** Cosines and noise factors are multiplied in double precision. The factors that differ by lag are stored and
accumulated as their distance from 1. The worst such cases are now within 0.3 bars, and random jobs with one or two centers had
no miss in 2,372 values.

**Test.** `tests/faults/physics/correction_accumulates_rounding_errors.py`.

**Cost.** The bits of corrections change. `examples/hubbard.json` takes 5.2 processor seconds instead of 5.0, in single
runs on a loaded machine. Its last bar and the tutorial's change by under 0.01%, and both jobs meet their tolerances.
