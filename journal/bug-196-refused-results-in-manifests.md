# Bug 196: refused points took much of the leader's memory

- **Found by:** A model tester.
- **Symptom:** A new leader held 277 KB for each point of a refused sweep, and etcd had 53 MiB for 600 points.
- **Cause:** The fix of bug 38 put each refusal's result into its manifest, and previous results copied it. Without that,
  115 to 175 KB for each point remained, but `mallinfo2` showed only 2.6 MB more in use than in an empty leader. The rest
  were freed pages of the scans of etcd, which read each blob from three members. glibc had raised its trim threshold
  after the first large block, and `malloc_trim` does not release the top of a thread's arena.
- **Fix:** Only 16 manifests of a job hold a result, and no copy does, so etcd has 5 MiB. A coordinator keeps glibc's
  thresholds at 128 KiB (alone: 56 KB for each point), calls `malloc_trim` every 5 s (both: 5 to 15 KB), and has no
  fast bins (all: 4 to 5 KB).
- **Tests:** `tests/faults/storage/refused_points_fill_coordinator_memory.py`. It now measures after the scans.
- **Cost:** If a further point is refused again without a restore, its values are only in `result --previous`. A
  coordinator maps each block above 128 KiB anew.
