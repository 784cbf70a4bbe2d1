# Bug 1143: a worker refuses a job for 15 times the size of its text

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A worker refuses a job for 15 times the size of its text, although the parser touches only a part of that
  memory. The job has 200,000 gates and three terms. Its text has 7 MB without white space, and 18.5 MB with an indentation
  of 4.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: on workers of 320 MiB, with a peak of 41 MiB, it is refused:
  the parsed and compiled job, which each of its workers holds whole, needs at least 296606287 bytes of memory, and worker
  worker-1 has 286261248 bytes for all of its runs
- **Test:** `large_job_text_is_refused_by_allocation.py`, a slow expected failure.
