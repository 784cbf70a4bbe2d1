# Bug 1502: parallel copies of large files took a worker beyond its `--memory`

- **Found by:** A model tester, in 0.8.0, which introduced parallel copies.
- **Symptom:** A drain sent three files of over 256 MiB to an idle worker of 48 MiB, which peaked at 96 MiB.
- **Cause:** Each of up to four copies read three ranges of 8 MiB ahead, outside any budget.
- **Fix:** Such a copy reserves 32 MiB from 1/32 of the worker's memory, which is half of what the worker keeps back from
  its runs. Without that reservation, the file is streamed over one connection.
- **Not chosen:** Charging the runs' budget would let a copy cause a refusal.
- **Tests:** `FileFetcherTest.ConcurrentCopiesReadAheadOnlyWithinTheWorkersMemory` for the limit, and the slow
  `parallel_copies_exceed_worker_memory.py` for its use.
- **Cost:** A worker has one parallel copy for each GiB of its runs' memory, so nothing changes from 4 GiB on.
