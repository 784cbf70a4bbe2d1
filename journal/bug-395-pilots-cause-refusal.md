# Bug 395: the pilots of other users' jobs got a running job refused

- **Found by:** A model tester.
- **Symptom:** On a worker with 16 threads, a job that needs 274 of 378 MiB was refused while 20 users submitted ramps.
- **Cause:** Each pilot could parse a job of up to a sixteenth of the memory, and there is one pilot for each thread.
  Pilots also ran beside the attempts that decide about a refusal.
- **Fix:** Only one pilot at a time holds a large parsed job, and the others' jobs share a 64th of the memory. No pilot
  is ordered beside a run that tries its fallbacks.
- **Tests:** `ForecastRunnerTest.ThePilotsOfLargeJobsFitTheUnplannedMemory`, in which eight pilots took 41% of the memory
  before, and the slow `tests/faults/capacity/pilots_cause_refusal.py`. On an overloaded machine, that script also passed
  once without the fix.
- **Cost:** The pilot of a large job fetches it twice, and waits for those of other large jobs. In the script, 105 pilots
  had ended instead of 801.
