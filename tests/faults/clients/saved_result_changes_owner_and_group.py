# Bug 370: fixed
"""`Result.save` over a group's shared file takes it from its owner and group, who can then no longer read it.

Users 61001 and 61002 have private primary groups and share group 61000. The first owns a result with mode 0660, and the
second saves over it. `--sticky` uses a directory with the sticky bit, and `--bind-mount` a file that is a mount point,
as in a container; `save` then raises. With `--control` the directory's setgid bit supplies the group. Needs root.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

from storage_cluster import IS_CONTROL, build_long_result_job, enter_mount_namespace, run_locally, run_shell

import paulimesh

GROUP_ID, OWNER_ID, COLLEAGUE_ID = 61000, 61001, 61002


def run_as_user(user_id, function):
    """Return whether `function` succeeds in a child process of that user."""
    if (pid := os.fork()) == 0:
        os.setgroups([GROUP_ID])
        os.setgid(user_id)
        os.setuid(user_id)
        try:
            function()
        except Exception as error:
            print(f"user {user_id}: {error!r}", flush=True)
            os._exit(1)
        os._exit(0)
    return os.waitpid(pid, 0)[1] == 0


enter_mount_namespace()
with tempfile.TemporaryDirectory() as directory:
    path = Path(directory, "result.json")
    path.write_text(json.dumps(run_locally(build_long_result_job(1, repeat=3))))
    result = paulimesh.load_result(path)
    for item, mode in (
        (directory, 0o2770 if IS_CONTROL else 0o1770 if "--sticky" in sys.argv else 0o770),
        (path, 0o660),
    ):
        os.chown(item, OWNER_ID, GROUP_ID)
        os.chmod(item, mode)
    if "--bind-mount" in sys.argv:
        run_shell(f"mount --bind {path} {path}")
    is_saved = run_as_user(COLLEAGUE_ID, lambda: result.save(path))
    is_readable = run_as_user(OWNER_ID, lambda: paulimesh.load_result(path))
    print(f"saved: {is_saved}; its owner can read it: {is_readable}; owner {path.stat().st_uid}:{path.stat().st_gid}")
    if "--bind-mount" in sys.argv:
        run_shell(f"umount {path}")
sys.exit(0 if is_saved and is_readable else 1)
