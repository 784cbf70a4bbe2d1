# Bug 1440: open, slow
"""Runs the drains of bug 1135 on disks that are 68% full, so that three of the four could just hold all copies."""

import os
import runpy
from pathlib import Path

os.environ["PAULIMESH_FILL_FRACTION"] = "0.68"
runpy.run_path(str(Path(__file__).with_name("service_leaves_third_copies_that_block_drain.py")), run_name="__main__")
