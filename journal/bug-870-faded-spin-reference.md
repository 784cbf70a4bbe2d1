# Bug 870: a compass model meets its tolerance with a wrong value

**Symptom.** With a tolerance of 0.03, a mean of X was 0.079 ± 0.024 instead of 0.020, and the job stopped with `tolerance`.

**Cause.** A [spin reference](spin-reference.md) multiplies its lanes by a weight that falls as its correlations grow. Here the
weight was near 0 from lag 7 on, but never negative, so the horizon stayed at 21. The bar knew only the correction's own taper.
It counted those losses as corrected up to lag 15, and their mean over the lanes was small because most lanes had faded.

**Fix.** A loss's magnitude is divided by the sum of the lane weights, and what the weight removes counts as faded. That error is
now 0.96 bars. [budget-bars-recalibration.md](budget-bars-recalibration.md) has the other figures.
