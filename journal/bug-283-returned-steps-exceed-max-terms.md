# Bug 283: dropped steps return at a tiny cutoff and exceed `max_terms` a thousandfold

**Found by.** A model tester, in the fixes of bugs 74 and 191.

**How it showed.** A 12x12 Hubbard job with `max_terms` 2e5 grew from about 9,400 to over 2.5e7 terms in one step, and
was refused for memory.

**Cause.** Step 2 was dropped while step 1 was refined, and returned many cutoffs after the last one at which it had run.
Also, a repetition whose last step had exceeded the limit counted as complete, and ran again at each finer cutoff.

**Fix.** From arithmetic 5 on, a repetition is dropped by extrapolation only after one that at most quadrupled the term
count, and the second one never. The others run at every cutoff, so they reach the limit gradually. A repetition that
has exceeded the limit does not run again.

**Test.** `tests/faults/physics/returned_steps_exceed_max_terms.py`. Of the 120 random jobs of bug 246, 40 changed, and the
largest peak fell from 1,292 to 6.2 times `max_terms`. The Hubbard job succeeds with a peak of 2.4 times that limit.

**Cost.** Five of the random jobs trust one repetition less, which had needed more than `max_terms`, and 19 compute fewer.
The branches of the 40 changed by a median of 0.61 times, and by at most 3.6 times.
