# Bug 501: a moved `data_directory` was called an outdated copy

- **Found by:** A model tester, in the fix of bug 465.
- **Symptom:** After `mv` of a running machine's data, `machine stop` advised copying the previous path over the only data.
- **Cause:** The supervisor had created the previous path again, with a state file, which passed for the original.
- **Fix:** A state file has a random `directory_id` from its creation. Only a directory with the same id is the original
  of a copy. After a move, `machine stop` stops the machine, and `machine start` fails until then.
- **Limit:** Workers store files at the previous path between the move and the stop, as on a replaced disk. Both commands
  name that path.
- **Tests:** `tests/faults/operations/moved_data_directory_is_called_outdated_copy.py`.
