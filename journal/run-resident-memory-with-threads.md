# `run` with 32 threads exceeded `--memory` by over 16 MiB

- **Found by:** The measurements of 0.3.0.
- **Symptom:** A 6x6 Hubbard quench at cutoff 1.5e-6 peaked at 281, 316 and 417 MiB under 260, 300 and 400 MiB.
- **Cause:** Probably that threads write to their buffers' spare capacity after the resident memory was checked.
- **Fix:** For each thread beyond eight, 1 MiB is kept back from the budget and the checked limit, up to an eighth of
  `--memory`. The same runs peaked at 252, 293 and 392 MiB. Three quenches passed their limits of 1.3 to 1.4 GB by
  0.7 to 3.4 MiB, in single runs of 0.4.0 with 32 threads on 20 busy cores.
- **Tests:** None in CI, since it takes 32 threads.
- **Cost:** That much less memory for terms. With 32 threads, `hubbard` is refused at 324 MB, as in 34befef.
