# Bug 67: without a correction, many terms of one sign are in no bar

**Found by.** A model tester.

**How it showed.** With 1,000 initial states the tables exceed 512 MiB. The value was 58 tolerances off and trusted.

**Cause.** The plain bar relied on the correction for the coherent part of the error.

**Fix.** The unseen error (bug 66) needs no reference. Wherever a correction is absent or has ended, it counts the whole
value of the truncated branches.

**Test.** `tolerance_met_without_correction_for_many_states.py`.

**Cost.** Such a job needs a finer cutoff, or reports the miss. A streamed run restores its term table after each step,
also after its corrections have ended.
