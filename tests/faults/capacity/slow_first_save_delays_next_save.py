# Bug 121: fixed, slow
"""After a slow first save, a job goes for over 60 s without the next one, although its saves cost almost nothing.

This is save_interval_exceeds_limit.py with the worker stopped during its first save. `--control` stops it afterwards.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--first-save")
runpy.run_path(str(Path(__file__).with_name("save_interval_exceeds_limit.py")))
