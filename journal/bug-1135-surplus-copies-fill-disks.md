# Bug 1135: copies from repairs and drains are never removed, and fill the disks

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Repair copies fill the surviving workers' disks during an outage, and stay after the other workers have
  returned. Four workers of 100 MiB have disks of 600 MiB: 2.5 times their memory, plus 350 MiB for kept operators, of which
  they use about 320 MiB. Two workers are down until the repairs have ended, as in a rolling upgrade or a rack's outage, and
  return with all their files. A later job on all four workers must save a layer.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: saved_layer is None at layer 63
- **Test:** `repairs_fill_disks_permanently.py`, a slow expected failure.
