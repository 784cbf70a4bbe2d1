# Bug 1085: the sampled check makes a small job exceed a small memory (open)

- **Found by** a model tester who tried to break the [sampled check](sampled-check.md).
- **Symptom.** A 2x4 Hubbard job with three states and `max_terms` 4,900 peaked at 16 MiB before the check, and now at 67 MiB. It is
  refused up to `--memory 48M`, with advice to lower `max_terms`.
- **Cause.** The sample's size cannot follow the memory, since the bits would. An inconclusive difference at the fourth repetition selects
  2^19 terms, although the run stores a few thousand.
- **Not fixed.** The check stays, since it replaces wrong answers by a refusal that more memory resolves.
- **Tried.** Independent samples of 2^17 terms in place of that one. The job then fits 32M, but the check is weaker, since fewer strings merge. The margin is
  0.0026 with 2^19 terms, 0.0064 with four samples and 0.0043 with nine. The job takes 3.0, 2.3 and 4.5 s. A limit from `max_terms` was not built: a raised limit
  continues a run, whose earlier samples would then differ from those of a new one.
- **Left to try.** Smaller terms, and releasing a stage's input while it is read. That keeps the bits only if the coefficients keep their precision, and by my count it
  does not reach 32M.
- **Test.** `test_small_job_fits_a_small_memory` in `tests/local/test_sampled_check.py`, an expected failure.
