# Bug 1622: competing copies put every saved layer into one failure domain

- **Found by:** A model tester, in the fix of bug 1133. No release has it.
- **Symptom:** With 4 Mbit/s between two declared racks, each save was committed with both copies in the source's rack. The next
  save cancelled the copy to the other rack, so the loss of the first rack lost the saved layer.
- **Cause:** A competing copy could go to any domain, and one in the source's domain always finished first.
- **Fix:** Its domain may not have more copies than that of the delayed target.
- **Cost:** If all workers of the other domains are slow, so is each save.
- **Limit:** Without declared domains, a competing copy can go to a neighbor, since a slow link between racks then looks like several
  slow workers.
- **Tests:** `CompetingCopyTest.ASlowLinkBetweenDomainsLeavesNoLayerInOne`, and the slow
  `capacity/competing_copy_stays_in_one_rack.py`.
