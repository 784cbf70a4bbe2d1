# Bug 244: `submit A B --wait` waited for an extension of B that began while it waited for A

- **Found by:** A model tester, who tested the fix of bug 204.
- **Symptom:** The command waited for the whole extension, whose result it would discard.
- **Cause:** It compared the repetitions only in the submission's response.
- **Fix:** It checks each extendable job when its turn comes, before it waits.
- **Test:** `tests/faults/clients/batch_wait_blocks_on_later_extension.py`.
