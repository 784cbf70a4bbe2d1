# Bug 311 (open): near the memory limit, the refusal of a spread run varies

- **Found by:** A model, in a bisection of the cutoff.
- **Symptom:** On three workers of 150 MiB, a Floquet job with the cutoff 9.33e-5 was refused by default and succeeded
  with `resources.workers` 3. Both succeeded with cutoffs that were 3%, 10% and 25% larger.
- **Repetition:** Three runs of 13 cutoffs from 1.03e-4 to 9.13e-5 gave 39 pairs. Both jobs succeeded in 23 and both were
  refused in 10. Only the default was refused in 1, and only the job with `resources.workers` in 5. So the first guess,
  that the default needs more memory, is not supported. The largest refused cutoff was 9.80e-5, and the smallest
  successful one 9.13e-5.
- **Cause:** The partition map differs between runs, since it is planned from samples, the free memory and measured
  times. With the cutoff 9.3e-5, the fullest worker had 1,301,265 of 3,527,551 terms before the largest step in a run that
  succeeded, and 1,354,245 in a refused one: 11% and 15% above the mean. The retry from the checkpoint had the same count.
- **Tried:** The random map, as a candidate for a last retry, through `worker --random-hash`. Its fullest worker was 4%
  above the mean. The cutoffs 9.3e-5 and 8.9e-5 succeeded twice each, and 8.6e-5 was refused twice, but with different
  counts on the failing worker. So it moves the limit, and is not shown to make it reproducible. It took 34 and 54 s
  instead of 15 to 20 s, on a loaded machine.
- **Built:** That retry, as the uniform map of bug 1139. On a loaded machine, all eight jobs at four cutoffs from 9.8e-5 to
  9.13e-5 then succeeded, three of them under the uniform map. Both jobs at 8.6e-5 were refused. Between these the outcome
  still varies: at 8.9e-5 the default was refused once in two runs, at 8.8e-5 in its only run, and the job with
  `resources.workers` in none of three. Jobs that ended under the uniform map took 78 to 126 s, and the others 15 to 33 s.
- **Remaining cause:** Not the map. In a refused run at 8.8e-5, the uniform map's failing worker reached the limit at
  5.17e6 terms, while workers of other attempts reached it at 5.9e6 to 6.06e6. The likely cause is buffers whose size
  depends on the timing of threads and peers, as in bug 312; that was not measured.
- **Test:** `tests/faults/capacity/refusal_of_spread_run_varies.py`, an expected failure that can pass. Its cutoffs have moved
  to the new limit, and it has not been run whole with them.
