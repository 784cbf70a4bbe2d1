# Bug 475: `estimate` omitted the memory of the result

- **Found by:** A model tester.
- **Symptom:** For 1,000 states and 2,000 steps it reported 10 MB and `fits_memory`. `run --memory 100M` refused the job,
  which takes 141 MB.
- **Cause:** A pilot keeps its result out of the memory that is extrapolated with the terms, and nothing added it again.
- **Fix:** `estimate` adds what a local run reserves for the pilots' longest result, and now reports 155 MB. With a
  tolerance it counts seven results, an approximation for the cutoffs that such a run holds. A cluster's forecasts are
  unchanged.
- **Tests:** `test_memory_includes_a_long_result`.
- **Cost:** The estimate is too high if the operator has shrunk by the time that the result is long.
