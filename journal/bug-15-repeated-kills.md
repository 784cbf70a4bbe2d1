# Bug 15: three kills marked a member as damaged for good

**Symptom.** A model tester found it. The cluster stayed at status 503 while another machine was down.

**Cause.** Only a rejoin cleared the mark.

**Fix.** After repeated exits a member gives way for 10 s, and then starts again. Only a failed check of the database
lasts.

**Tests.** operations/repeated_crash_marks_member_damaged.

**Cost.** None.
