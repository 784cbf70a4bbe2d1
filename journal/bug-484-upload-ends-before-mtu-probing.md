# Bug 484: an upload ended before Linux had repaired a wrong MTU

- **Found by:** A model tester, as a regression of the first fix of bug 482.
- **Symptom:** With `net.ipv4.tcp_mtu_probing=1` and dropped jumbo frames, a job with a long result stayed paused.
- **Cause:** Uploads ended at the fourth retransmission. Linux lowers the segment size at the fifth.
- **Fix:** They end 100 ms after the fifth. Waiting for the sixth also worked, but takes 13 s.
- **Tests:** `tests/faults/capacity/upload_ends_before_mtu_probing.py`.
- **Cost:** An upload over a failed link takes 6 s instead of 3 s.
