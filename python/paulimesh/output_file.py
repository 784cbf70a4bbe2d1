"""Atomic replacement of a file."""

import os
import shutil
import tempfile
from pathlib import Path


def replace_file(path: Path, text: str) -> None:
    """Write `text` to `path`, and keep an existing file if that fails.

    A device, a pipe, and a file in a read-only directory are written in place.
    """
    target = path.resolve()
    if not (path.is_file() and os.access(target, os.W_OK) and os.access(target.parent, os.W_OK)) or is_descriptor(path):
        path.write_text(text, encoding="utf-8")
        return
    with tempfile.TemporaryDirectory(prefix=".paulimesh-", dir=target.parent) as directory:
        temporary_path = Path(directory, target.name)
        with temporary_path.open("w", encoding="utf-8") as file:
            file.write(text)
            file.flush()
            os.fsync(file.fileno())
        shutil.copymode(target, temporary_path)
        temporary_path.replace(target)


def is_descriptor(path: Path) -> bool:
    """Return whether `path` names an open descriptor, whose file must keep its inode."""
    return path.parent in (Path("/dev"), Path("/dev/fd"), Path("/proc/self/fd"))
