# Bug 368: fixed, slow
"""Runs refused_batch_blocks_queue_on_full_disks.py with 16 workers, each of which delays the queue by 10 s."""

import runpy
import sys

sys.argv.append("--many-workers")
runpy.run_module("refused_batch_blocks_queue_on_full_disks")
