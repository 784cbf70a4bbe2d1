# Bug 224: on unequal workers a job is refused at random (open)

- **Found by:** A model tester.
- **Symptom:** On workers of 104 and 40 MiB, 6 of 25 submissions of one job succeeded. Eight refusals had `capacity` 0,
  and one had no digest.
- **Cause:** By reading: the leader never lowers the share of the member that failed. If the try on one worker of bug
  123 fails at a later step, all further attempts are spread again, and a failed restore's counts replace the step's.
- **Fix:** None was tried.
- **Tests:** `tests/faults/capacity/unequal_workers_refuse_at_random.py`.
