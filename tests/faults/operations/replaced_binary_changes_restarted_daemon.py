# Bug 262: fixed
"""After the package is replaced without a restart, the supervisor restarts a daemon from the new executable.

With --control the file is not replaced.
"""

import contextlib
import shutil
import sys
import tempfile
from pathlib import Path

from deployment_helpers import BINARY, IS_CONTROL, Deployment, wait_until

with tempfile.TemporaryDirectory() as directory:
    installed_path = shutil.copy(BINARY, f"{directory}/paulimesh")
    with Deployment(binary=installed_path) as deployment:
        assert deployment.start_cluster(120)
        if not IS_CONTROL:
            Path(shutil.copy(BINARY, f"{directory}/new")).rename(installed_path)
        name = next(iter(deployment.machines))
        initial_pids = deployment.list_pids(name)
        supervisor_executable = Path(f"/proc/{initial_pids['supervisor']}/exe")

        def has_restarted_unchanged(role):
            with contextlib.suppress(OSError, KeyError):
                pid = deployment.list_pids(name)[role]
                return (
                    pid != initial_pids[role]
                    and supervisor_executable.samefile(f"/proc/{pid}/exe")
                    and Path(f"/proc/{pid}/comm").read_text() == "paulimesh\n"
                )
            return False

        roles = ("coordinator", "worker")
        for role in roles:
            deployment.kill_process(initial_pids[role])
        is_unchanged = wait_until(lambda: all(map(has_restarted_unchanged, roles)), 40)
        print("the restarted daemons have the supervisor's executable and name:", bool(is_unchanged))
sys.exit(0 if is_unchanged else 1)
