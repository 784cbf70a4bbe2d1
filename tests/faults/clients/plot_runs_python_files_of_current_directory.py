# Bug 101: fixed
"""`paulimesh plot` imports Python modules from the current directory before the installed ones.

It starts `python3 -c`, which puts the current directory first in sys.path. Plotting a result in a directory that
another user can write, or that merely contains a script named like a standard module, runs that file with the caller's
rights, including access to the cluster token. The command must exit with 0 and write its figure, without running that
file. Needs the `paulimesh` Python package. With --control the file has another name.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from client_helpers import BINARY, IS_CONTROL, build_ising_job, report_verdict

with tempfile.TemporaryDirectory() as directory:
    result = subprocess.run(
        [BINARY, "run", "-", "--quiet"],
        input=json.dumps(build_ising_job(3)),
        capture_output=True,
        text=True,
        check=True,
    )
    Path(directory, "result.json").write_text(result.stdout)
    Path(directory, "analysis.py" if IS_CONTROL else "random.py").write_text("open('executed', 'w').close()\n")
    environment = {**os.environ, "PAULIMESH_PYTHON": sys.executable}
    environment.pop("PYTHONSAFEPATH", None)
    completed = subprocess.run(
        [BINARY, "plot", "result.json"], cwd=directory, env=environment, capture_output=True, text=True
    )
    was_executed = Path(directory, "executed").exists()
    figure_path = Path(directory, "plot.png")
    has_figure = figure_path.exists() and figure_path.read_bytes().startswith(b"\x89PNG\r\n\x1a\n")

report_verdict(
    was_executed or completed.returncode != 0 or not has_figure,
    f"plot exits with {completed.returncode} and writes {'a' if has_figure else 'no'} figure; the directory's "
    f"Python file "
    f"was {'' if was_executed else 'not '}executed",
)
