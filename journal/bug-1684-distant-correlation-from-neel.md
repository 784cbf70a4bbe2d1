# Bug 1684: a term budget misses a distant correlation from the Neel state by 1.2 bars

**Open.** No fix has been tried.

- **Found by:** A model tester, with [bug 1682](bug-1682-distant-correlation-from-singlets.md). 0.8.0 has it too.
- **Symptom:** On an XXZ ring of 14 spins with the anisotropy 3, X0 X7 is 1.2 bars off, but within its tolerance. That was 1 of 23 jobs in product states.
- **Test:** An expected failure in `tests/local/test_singlet_correlation_bars.py`.
