# Bug 1137: under `ulimit -v`, an oversized job pauses instead of being refused

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Under `ulimit -v`, a job that outgrows its workers stays paused and blames a disk. Three workers with two
  threads start under an address space limit of 600 MiB, with the default `--memory`. The job cannot fit, so it must end as
  refused. The save before the refusal gets no buffer or thread, and that error counts as one of the disk.
- **In 0.7.0,** on a loaded machine, the script printed: AssertionError: the job is paused, expected refused
- **Test:** `address_space_limit_pauses_job_for_disk.py`, a slow expected failure.
