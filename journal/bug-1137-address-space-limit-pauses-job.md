# Bug 1137: under `ulimit -v`, an oversized job paused instead of being refused

- **Found by:** A model tester, in 0.6.0, who also read that a failed allocation in a transport thread aborts the worker.
- **Symptom:** On three workers with 600 MiB of address space, a job that cannot fit stayed paused and blamed a disk.
- **Cause:** Under such a limit, any allocation or thread start of the process can be the one that fails. The block writer
  reported both as `std::system_error`, which means a disk error. Other threads handled neither.
- **Fix:**
  - A file's blocks and a save's sync are written by the calling thread if no other starts. A missing buffer, and a failed
    allocation within zstd, throw `std::bad_alloc`. The latter had counted as a corrupt file or an internal error.
  - An attempt's thread for whose stack there is no address space is a lack of memory, which leads to a refusal.
  - The stripe channels and the background writer pass their failures to the attempt's thread.
    The loops of the listener, the scrubber, the file orders and the garbage collector start again.
  - A daemon maps a reserve of up to 16 MiB. A failed allocation of at most 16 KiB outside of runs and parses releases a
    part, and runs fail until it is mapped again. That covers the service threads, and destructors, without a handler
    around each allocation.
- **A first version** let allocations of up to 1 MiB, and so stripes, use the reserve, and restarted no loop. It refused 15
  jobs under limits of 300 to 600 MiB, but in one other run a worker went down, and its log was not kept. The scrubber's
  unhandled allocation is the likely cause. The final version refused all three jobs of the script.
- **Tests:** `AddressSpaceDeathTest`, `ServiceLoopTest`, `StripeChannelDeathTest`, and the slow
  `address_space_limit_pauses_job_for_disk.py`.
- **Cost:** Under an address space limit, a daemon has up to 16 MiB less for runs. Without one, none.
- **Limit:** A service thread that needs more than the reserve can still end its daemon.
