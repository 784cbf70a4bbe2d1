# Bug 360: files that a full mount hid were never copied to it

- **Found by:** A model tester, from the code of the fix of bug 234.
- **Symptom:** A shared disk that was mounted late was full at first. A confirmed result gave status 503, also once the
  disk had space. The hidden files did not count as copies: the next scrub dropped them.
- **Cause:** Each file was tried once, and the only descriptor of the hidden directory was then closed.
- **Fix:** `LockedDirectory` keeps that descriptor and the uncopied names, and each scrub retries them. The copies leave the
  disk's reserve free.
- **Limit:** That of bug 234. A worker that stops before the copy has no path to the hidden files.
- **Test:** `tests/faults/storage/hidden_files_are_copied_only_once.py`.
- **Cost:** A few system calls in each scrub for each file that does not fit.
