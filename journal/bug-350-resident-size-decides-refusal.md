# Bug 350: the resident size decided the refusals of a small worker

- **Found by:** A model, in a measurement of bug 312.
- **Symptom:** On one worker with 44 MiB and one thread, a quench that fits the budget was refused in 5 of 6 runs, with
  "the process has reached its memory limit".
- **Cause:** The check of the resident memory applied 8 MiB below `--memory`, which left 21.75 MiB beside the budget.
  Mapped code took 15.7 to 17.7 MiB, depending on the process and on what it had executed, and the uncounted heap about
  5 MiB. So that varying sum decided, before the budget did.
- **Fix:** While a worker has no spread run, it keeps back 2 MiB for each thread and 2 MiB more, at most 8 MiB. None of
  76 runs with 42.9 to 44 MiB then failed that check, and their peaks were at most 40 MiB.
- **Tried:** The same margin for spread runs. Their peers' messages arrive between checks, so they keep the 8 MiB. The job
  that `test_worst_case_exchange_stays_within_memory_limit` expects to be refused with 42 MiB also succeeded with it.
- **Test:** `tests/faults/capacity/resident_size_decides_refusal.py`.
- **Cost:** A worker with one or two threads comes 4 or 2 MiB closer to `--memory`.
