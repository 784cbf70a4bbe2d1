# Bug 1440: a drain lacks space although the remaining disks could hold all copies

**Open.**

- **Found by:** A model developer, with the original script of [bug 1135](bug-1135-surplus-copies-fill-disks.md), whose entry has what was tried.
- **Symptom:** On four disks that are 68% full, a drain waits for space, and says so.
- **Cause:** Copies go to distant workers, so four disks form two pairs with equal files. A drained disk's files cannot go to its partner, and
  nothing moves the other pair's files there.
- **Left to try:** Let a drain that lacks space move other files to the disk that has some.
- **Test:** `drain_lacks_space_on_paired_disks.py`, a slow expected failure with the original workload.
