# Bug 246: a job stops with `max_terms` although its operator has saturated below it

**Found by.** A model, from the code.

**How it showed.** An operator of at most 255 terms, with `max_terms` 256, was trusted for 5 of 20 repetitions, and for
1 with a gradient.

**Cause.** The job stopped if the last term count, times the root of its last growth, exceeded the limit.

**Fix.** From arithmetic 5 on, it stops only if a cutoff has exceeded the limit by the end of the first repetition that
is not trusted.

A first version removed the test. It went on refining a repetition whose last step had already exceeded the limit, and
one job's peak rose from 86,550 to 454,891 terms.

**Test.** `tests/faults/physics/false_max_terms_after_saturation.py`, and
`RefinementTest.NoCutoffFollowsOneWhoseLastStepExceedsTheTermLimit`. The job of bug 212 now reaches a finer cutoff, at
which that bug does not show, so its script also runs `max_terms` 20,000, which stops at the former one.

**Cost.** A job that does not saturate runs a further cutoff, up to the step that exceeds the limit, so it can be refused
for memory where it stopped early before. Of 120 random jobs, 81 had stopped with `max_terms`, and 31 changed. Five of
those now meet their tolerance, and none has fewer trusted or computed repetitions. Their peak rose by a median of 1.18
times and at most 3.0 times, and their branches by a median of 1.21 times.

The largest peak, with and without this fix, was 1,292 times `max_terms`. That is bug 283.
