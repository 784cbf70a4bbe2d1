# Bug 500: fixed, slow
# Arguments: --moved --single
"""A move to a new disk leaves an outdated store below the mount point, and its leader deletes the later results."""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("second_late_mount_deletes_results.py")))
