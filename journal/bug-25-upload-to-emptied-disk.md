# Bug 25: an upload counted a copy on an emptied disk

Found by a model tester. A holder that returned with an empty disk during the second upload still counted, and the next
loss destroyed the result.

**Cause.** `upload_blobs` added the holders by name after all uploads.

**Fix.** Only heartbeats add holders. An upload waits for its target's heartbeat, and goes on to spare targets until the
catalog has enough copies.

**Test.** `tests/faults/storage/upload_counts_copy_on_emptied_disk.py`.

**Cost.** One heartbeat's latency for each copy of an upload.
