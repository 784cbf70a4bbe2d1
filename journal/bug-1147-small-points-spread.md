# Bug 1147: small points get the forecast of their job's largest point, and take several workers

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Each small point of a job is scheduled with the forecast of the job's largest point. One observable needs
  several of the four workers, and 200 others have three terms.
- **Cause:** The forecast had one run for each truncation, the largest of up to eight sampled ones.
- **Fix:** The pilots keep each sample's size relative to the largest. Samples with at most 1/32 of its terms are small,
  and get a second forecast, scaled to the largest of them. A run that is not sampled follows its neighbors in a sweep,
  and else the majority (`forecast/small_runs.h`).
- **Tests:** `SmallRunsTest`, `JobForecasterTest.SmallObservablesDoNotGetTheForecastOfALargeOne`;
  `small_points_take_all_workers.py`, which is slow. It spread 200 runs before, and now no small one.
- **Cost:** A large point that is not sampled, among mostly small ones, starts on too few workers and gains them as it
  grows. If most samples are large, small points that are not sampled can still get the large forecast.
