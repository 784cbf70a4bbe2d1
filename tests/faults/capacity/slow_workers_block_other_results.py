# Bug 485: fixed, slow
"""Runs slow_worker_blocks_other_results.py with four slow workers, whose results occupied all task threads."""

import runpy
import sys

sys.argv.append("--several-workers")
runpy.run_module("slow_worker_blocks_other_results")
