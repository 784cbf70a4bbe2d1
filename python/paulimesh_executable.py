"""Locates the engine's binary and implements the wheel's `paulimesh` command.

This module is outside the package so that the command starts without importing NumPy.
"""

import os
import signal
import sys


def find_binary() -> str:
    """Return $PAULIMESH_BINARY, else the binary of this installation, else the name to look up in PATH."""
    if configured_path := os.environ.get("PAULIMESH_BINARY"):
        return configured_path
    # os.path, because importing pathlib would add several milliseconds to every command.
    bundled_path = os.path.join(os.path.dirname(__file__), "paulimesh", "bin", "paulimesh")
    return bundled_path if os.access(bundled_path, os.X_OK) else "paulimesh"


def execute_binary() -> None:
    """Replace this process with the binary. `paulimesh plot` returns to this interpreter through PAULIMESH_PYTHON."""
    path = find_binary()
    # The variable may name this command or a wrapper of it. That second start then selects the bundled binary.
    if not os.environ.pop("PAULIMESH_BINARY", None) and not os.path.isabs(path):
        sys.exit("paulimesh: this installation has no binary; set PAULIMESH_BINARY to one")
    if not os.environ.get("PAULIMESH_PYTHON"):
        os.environ["PAULIMESH_PYTHON"] = sys.executable
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores SIGPIPE, and exec would preserve that.
    try:
        os.execvp(path, ["paulimesh", *sys.argv[1:]])
    except OSError as error:
        sys.exit(f"paulimesh: cannot start {path}: {error.strerror}; correct PAULIMESH_BINARY")
