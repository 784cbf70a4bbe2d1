# Bug 367: a worker was `drained` while a mount hid a result's last copy

- **Found by:** A model tester, in the fix of bug 360.
- **Symptom:** A full late mount hid one copy of a result, and the other holder lost its disk. The worker became
  `drained`, and after it was stopped the result gave status 503.
- **Cause:** The uncopied hidden files were in no report to the leader.
- **Fix:** They count as unreadable files, which prevent `drained` while any job lacks copies. A copied file counts so
  until a scrub has added it to the inventory.
- **Limit:** That of bug 234. A worker that restarts before the copy does not know of the hidden files.
- **Test:** `tests/faults/storage/worker_with_hidden_files_is_drained.py`.
- **Cost:** The drain of such a worker also waits for jobs whose files it never had, until its disk has space.
