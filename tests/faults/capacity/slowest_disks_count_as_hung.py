# Bug 1660: open, slow
"""Runs the script of bug 1131 with disks of 0.3 MB/s, which count as hung at each large save."""

import os
import runpy
from pathlib import Path

os.environ["PAULIMESH_WRITE_BYTES_PER_SECOND"] = "300000"
runpy.run_path(str(Path(__file__).with_name("slow_disks_restart_job_without_end.py")), run_name="__main__")
