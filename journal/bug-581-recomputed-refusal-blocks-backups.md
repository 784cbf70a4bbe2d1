# Bug 581: a recomputed refusal blocked all backups

**Cause.** A refused job lost its operator, and `resume` recomputed it. It was refused again, so it kept its previous result,
whose manifest still named the lost files. Every backup failed on them, and `workers` reported missing copies forever.

**Fix.** A restart with the same `repeat` deletes the manifests of previous results whose files are lost.

**Later.** Lost batches of an ended job and lost previous results were not listed either. They now are, as `finished_runs` and
`previous_result`, and `resume` removes their references. An intact operator of such a result stays. Omitting them from backups
was rejected, since the backup may hold the last copy. `lost_data_test.cc` has both cases.

**Test.** `tests/faults/storage/recomputed_refusal_blocks_backups.py` failed before the fix.
