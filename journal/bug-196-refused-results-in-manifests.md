# Bug 196: refused points take much of the leader's memory (partly open)

- **Found by:** A model tester.
- **Symptom:** A new leader held 277 KB for each point of a refused sweep, and etcd had 53 MiB for 600 points.
- **Cause:** The fix of bug 38 put each refusal's result into its manifest, and previous results copied it.
- **Fix:** Only 16 manifests of a job hold one, and no copy does. etcd now has 5 MiB.
- **Open:** The new leader still holds 90 to 100 KB for each point: 54 MB for 600 points and 30 MB for 100. The cause is
  not known; the reading of the job's inline blobs is suspected. `malloc_trim` after loading the records changed nothing.
- **Tests:** `tests/faults/storage/refused_points_fill_coordinator_memory.py`, as an expected failure.
- **Cost:** If a further point is refused again without a restore, its values are only in `result --previous`.
