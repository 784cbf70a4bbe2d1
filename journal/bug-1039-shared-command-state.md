# Bug 1039: a command's output and exit code were unreliable in threads and forks

- **Found by:** A model tester, the last two as leads.
- **Symptom:** Concurrent `result()` calls raised for 4 of 100 succeeded jobs. A forked process waited for ever for its
  parent's job. With SIGCHLD ignored, a failed request looked successful.
- **Cause:** The threads shared a file offset. A fork lacks the thread that reads the child's messages. `Popen` reports a
  discarded exit code as 0.
- **Fix:** A lock for the output, an error in another process, and the command's error record in place of the exit code.
- **Tests:** The last three of `python/tests/test_interrupts_and_threads.py`.
- **Cost:** None.
