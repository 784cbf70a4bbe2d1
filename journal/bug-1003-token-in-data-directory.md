# Bug 1003: a copy of a data directory had the administrator's token

- **Found by:** A model tester.
- **Symptom:** The `tar` command of 0.6.0's manual wrote a world-readable archive, from which another user took the token.
- **Cause:** The supervisor copied the token into `DATA/NAME/daemon.json`. The manual had since dropped that command, but still
  asked for copies of `DATA/NAME` and `credentials/` without naming a mode.
- **Fix:** `daemon.json` names the token's file, as it names the key's. The manual gives a private archive command for the
  credentials, which also replaces an earlier archive with a wider mode. `paulimesh backup` already wrote mode 0600.
- **Test:** `test_secret_files.py` runs that command under umask 022, and searches all files for tokens and keys.
- **Cost:** A daemon that restarts needs the token's file, as it needs the key.
