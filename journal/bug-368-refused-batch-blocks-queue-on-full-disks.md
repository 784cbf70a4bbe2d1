# Bug 368: under `fifo` on full disks, each refused job took 10 s of the queue

- **Found by:** A model tester, in the fix of bug 310.
- **Symptom:** Behind 40 jobs that exceed `partition_capacity`, a job that needs no disk was still `queued` after 120 s,
  when 18 or 19 of them had started.
- **Cause:** `may_discard_paused_runs` assumes that a job without `keep_operator` needs no disk, but a refusal saves its
  operator. Each such job discarded a paused run, and then took the 10 s stall timeout itself.
- **Fix:** If a disk has had a run paused within the last 10 s, the next run that it rejects is paused after the time that
  its attempt has taken, at most 10 s. The first run still gets 10 s, so a disk that is only briefly full pauses and
  discards nothing. An isolation also still takes 10 s. The later job now succeeded after 39 s.
- **Second fix:** Each disk still took 10 s for its first run, since a paused run marked only its first blocked member's disk. With 16
  workers, a model tester's later job was still `queued` after 121 s. It now marks the disks of all members that report the
  rejected write, so the queue waits for 10 s once.
- **Third fix:** Each refused job still took two attempts on all workers, and a timeout as long as the second: 1.7, 1.5 and 1.6 s
  with 16 workers on three cores, where 24 of the 40 jobs had started after 120 s. Once a disk has paused a run, a refused run is no
  longer replayed while no usable worker has any disk space. Its job pauses without an attempt. The later job now succeeded after
  72 s, which is the time of the 40 first attempts, and after 13 s with two workers. Disks with some space, but too little for the
  operator, still cost the replay and its timeout.
- **Tried:** Shortening the timeout after a pause on any disk. In one run on a loaded machine, 5 of 40 jobs had started after
  122 s. The reason is unknown. In one run without that change, also under load, the first attempts on 16 workers took 4
  to 15 s before their refusal, so the write timeout is not the only delay.
- **Tests:** `StallTest.OnlyADiskThatHasJustPausedARunShortensTheWriteTimeout`,
  `StallTest.APausedRunShortensTheWriteTimeoutOfAllDisksThatRejectIt`, `DiskPressureTest.ARefusedRunIsNotReplayedWhileAllDisksAreFull`,
  and the slow `tests/faults/storage/refused_batch_blocks_queue_on_full_disks.py` and `refused_batch_blocks_queue_on_many_full_disks.py`.
- **Cost:** On such a disk, a run of under 10 s can be discarded sooner. Repeating it takes about as long as it had waited.
