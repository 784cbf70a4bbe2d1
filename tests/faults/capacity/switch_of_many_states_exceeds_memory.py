# Bug 1504: open, slow
"""Runs the script of bug 1501 with 220 MiB, which suffice for single gates, but not for the switch from them."""

import os
import runpy
from pathlib import Path

os.environ["PAULIMESH_RUN_MEMORY"] = "220MiB"
runpy.run_path(str(Path(__file__).with_name("many_states_exceed_memory.py")), run_name="__main__")
