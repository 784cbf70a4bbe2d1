# Bug 370: on a full disk, `Result.save` destroyed the earlier file and `token issue` left a token

- **Found by:** A model tester, as two leads.
- **Symptom:** `save` raised an error and left a truncated file in place of the earlier result. `token issue --output`
  failed, but `token list` had a new token.
- **Cause:** `save` wrote in place. The check of bug 277 created only an empty file.
- **Fix:** `save` writes a temporary file and renames it. If that would change the owner or break a hard link, it frees
  the temporary file and writes in place; a model tester found that the first version lacked this. `token issue` revokes
  the token if it cannot write the configuration.
- **Tests:** `full_disk_destroys_saved_result.py` and `saved_result_changes_owner_and_group.py` in
  `tests/faults/clients`.
- **Cost:** `save` needs space for both files.
