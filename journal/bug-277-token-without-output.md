# Bug 277: `token issue` left a token that nobody had

- **Found by:** A model tester, as a lead.
- **Symptom:** With an `--output` that could not be written, the command failed, but `token list` had a new token.
- **Cause:** The directory was first used after the request.
- **Fix:** The command creates the directory, and a temporary file in it, before the request. A disk that fills up
  still leaves a token, whose secret is stored nowhere.
- **Tests:** `test_no_token_is_issued_if_the_output_directory_cannot_be_written`.
- **Cost:** A refused request leaves an empty directory.
