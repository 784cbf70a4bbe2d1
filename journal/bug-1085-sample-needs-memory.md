# Bug 1085: the sampled check makes a small job exceed a small memory (open)

- **Found by** a model tester who tried to break the [sampled check](sampled-check.md).
- **Symptom.** A 2x4 Hubbard job with three states and `max_terms` 4,900 peaked at 16 MiB before the check, and now at 67 MiB. It is
  refused up to `--memory 48M`, with advice to lower `max_terms`.
- **Cause** (inferred). The sample's size cannot follow the memory, since the bits would. A run of a few thousand terms can select
  2^19 terms.
- **Not fixed.** The check stays, since it replaces wrong answers by a refusal that more memory resolves. To try: limit the size by
  `max_terms`, store a term in less than 32 bytes plus its modes, and name the sample in the refusal.
- **Test.** `test_small_job_fits_a_small_memory` in `tests/local/test_sampled_check.py`, an expected failure.
