# Bug 1013: an adopted member stayed below a mount on its own directory

- **Found by:** A model, as the limit of bug 503.
- **Cause:** The path from the member's open log directory to `NAME-etcd` leads into the new mount.
- **Fix:** The path to `member/` does not. The supervisor stops the member, and copies that directory as after any late mount.
- **Test:** `operations/mount_on_etcd_directory_between_supervisors.py`.
