# Bug 138: fixed
"""The wheel's `paulimesh` command loops forever with PAULIMESH_BINARY=$(which paulimesh), and ignores PAULIMESH_PYTHON.

development.md prints the first setting, and tutorial.md documents the second. The script writes the entry point as pip
does, and needs the module `paulimesh_executable` on PYTHONPATH. Control: the binary itself is the command.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import paulimesh_executable

BINARY = os.path.abspath(os.environ["PAULIMESH_BINARY"])

with tempfile.TemporaryDirectory() as temporary_directory:
    directory = Path(temporary_directory)
    shutil.copy(paulimesh_executable.__file__, directory)
    (directory / "paulimesh/bin").mkdir(parents=True)
    (directory / "paulimesh/bin/paulimesh").symlink_to(BINARY)
    entry_point, interpreter = directory / "entry_point", directory / "interpreter"
    entry_point.write_text(
        f"#!{sys.executable}\nimport sys\nfrom paulimesh_executable import execute_binary\nsys.exit(execute_binary())\n"
    )
    interpreter.write_text("#!/bin/sh\necho selected interpreter\n")
    for path in (entry_point, interpreter):
        path.chmod(0o755)
    command = BINARY if "--control" in sys.argv else str(entry_point)
    try:
        subprocess.run(
            [command, "--version"], env={**os.environ, "PAULIMESH_BINARY": command}, capture_output=True, timeout=10
        )
        has_exited = True
    except subprocess.TimeoutExpired:
        has_exited = False
    process = subprocess.run(
        [command, "plot", "--help"],
        env={**os.environ, "PAULIMESH_PYTHON": str(interpreter)},
        capture_output=True,
        text=True,
    )
    uses_interpreter = "selected interpreter" in process.stdout
print(f"`--version` exits within 10 s: {has_exited}; `plot` uses PAULIMESH_PYTHON: {uses_interpreter}")
sys.exit(0 if has_exited and uses_interpreter else 1)
