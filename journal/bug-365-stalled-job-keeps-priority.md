# Bug 365: a stalled job counted toward its user's highest priority

- **Found by:** A model tester, from the code of the fix of bug 294. It was reproduced only in a unit test.
- **Symptom:** As in bug 294, the user's other jobs could neither be critical nor keep their turn for memory.
- **Cause:** That fix ignored jobs that are paused by `stall_reason` or `task_error`.
- **Fix:** A job counts only if one of its runs can advance.
- **Test:** `PlanTest.AStalledJobDoesNotRaiseItsUsersTopPriority`.
- **Cost:** That of bug 294.
