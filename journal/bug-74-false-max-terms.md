# Bug 74: a 9-spin job drops 44 of 60 steps and blames `max_terms`

**Found by.** A model tester.

**How it showed.** The operator could have 1/76 of the limit at most.

**Cause.** Steps were dropped by an extrapolation of the growth that ignores saturation, and never returned.

**Fix.** No step is dropped if all strings of the register fit the limit. Dropped steps return once the earlier ones are
trusted and the next level has room for one more.

**Test.** `false_max_terms_on_small_register.py`, and `test_dropped_steps_return_when_the_operator_saturates` for a
large register.

**Cost.** Such jobs now compute the steps that they dropped. The state of a tolerance has one more optional field.
