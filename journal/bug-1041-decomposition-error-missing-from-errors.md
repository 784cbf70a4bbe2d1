# Bug 1041: `errors` omitted the decomposition error of a `PauliEvolutionGate`

- **Found by:** A model tester, as the remainder of bug 71.
- **Symptom:** One gate at cutoffs from 1e-3 gave -0.530601 +- 1.7e-7 for -0.530548.
- **Cause:** The builder knew the error, but a job had no field for it.
- **Fix:** `circuit.norm_error`, for each repetition, and `prepare.norm_error` hold it. The result writer adds twice their
  sum times the observable's 1-norm to each bar, so `extend` and the command line report it too. A point that then
  exceeds its tolerance has a warning.
- **Rejected:** Adding it in Python, whose results would differ from the command line's. A smaller error, which bug 71
  tried.
- **Tests:** `python/tests/test_evolution_errors.py`.
- **Cost:** Such bars grow by up to a tenth of the finest cutoff, or a thousandth of the tolerance. The refinement does not
  know that share, so a bar within it of the tolerance becomes a miss. With `output_steps`, all points have the error
  of `repeat` steps. Earlier releases refuse the field.
- **Derivatives:** `gradient_errors` still omitted the error, which a derivative has times the sum of its parameter's scales. With one
  rotation, the bars held at scale 1; at scale 1,000 one of eight tolerance jobs missed by 2 bars, and at 1e5 seven did, by up to 70. The
  derivative by an angle is half the difference of two values, so the result writer now adds the value's error times a bound on that sum.
  The bound is the largest scale times the number of rotations. A plain sum would have other bits in a coordinator, which counts
  OpenQASM gates without storing them. A sum from the compiled program would omit rotations that cancel only in the decomposition.
  It costs one pass over the gates of a job that has both a gradient and a `norm_error`.
- **Remaining:** Job files that were built earlier lack the field. The bound assumes that the decomposed exponential itself has no parameter.
