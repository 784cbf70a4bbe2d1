# Bug 1463: the end of one isolation shortens another

- **Found by:** A model, by reading.
- **Symptom:** A disk fault shortened an isolation for failed links from 160 s to 2 s. Space on a full disk ended it, and a link
  fault made the leader forget that the disk was full.
- **Cause:** All causes wrote one deadline and one reason.
- **Fix:** Each cause has its own. The worker is isolated until the last, whose reason it shows.
- **Cost:** None.
- **Test:** `IsolationTest.TheEndOfOneCauseDoesNotShortenTheIsolationForAnother`.
