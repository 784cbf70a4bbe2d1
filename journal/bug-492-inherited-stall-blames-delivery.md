# Bug 492: an inherited stall paused a job for a delivery after 2 s

- **Found by:** A model, from the code.
- **Symptom:** After a stall of 20 s under an earlier leader, a retry whose order or job file took over 2 s was `paused`
  with "has not received ... within 20 s", and the message blamed the worker's link.
- **Cause:** `stall_seconds` has no cause, and it shortened the delivery timeout of every attempt until the job advanced.
- **Fix:** Once a leader has seen all members of one of a run's attempts with their orders and the job file, that run has
  the whole timeout again. The message of a shortened timeout names its length and that of the earlier stall.
- **Limit:** The first delivery under a new leader keeps the shortened timeout, as bug 364 requires: that leader cannot know
  whether the fault has ended. The pause ends with the delivery.
- **Tests:** `StallTest.AnInheritedStallShortensNoDeliveryTimeoutAfterADelivery` and
  `StallTest.TheMessageOfAShortenedDeliveryTimeoutNamesBothDurations`. Both fail without the fix.
- **Cost:** None was measured.
