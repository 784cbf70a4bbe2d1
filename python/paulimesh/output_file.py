"""Replacement of a file that keeps it if the disk is full."""

import os
import shutil
import tempfile
from pathlib import Path


def replace_file(path: Path, text: str) -> None:
    """Write `text` to `path`: by a rename if that can keep the file's owner and permissions, and otherwise in place."""
    target = path.resolve()
    is_descriptor = path.parent in (Path("/dev"), Path("/dev/fd"), Path("/proc/self/fd"))
    is_replaceable = path.is_file() and os.access(target, os.W_OK) and os.access(target.parent, os.W_OK)
    if is_descriptor or not is_replaceable or not try_atomic_write(target, text):
        path.write_text(text, encoding="utf-8")


def try_atomic_write(path: Path, text: str) -> bool:
    """Return False if the existing `path` must keep its inode. Raise OSError if `text` cannot be written beside it."""
    status = path.stat()
    with tempfile.TemporaryDirectory(prefix=".paulimesh-", dir=path.parent) as directory:
        temporary_path = Path(directory, path.name)
        with temporary_path.open("w", encoding="utf-8") as file:
            file.write(text)
            file.flush()
            os.fsync(file.fileno())
        if status.st_nlink > 1:
            return False
        try:
            os.chown(temporary_path, status.st_uid, status.st_gid)
            shutil.copystat(path, temporary_path)
            temporary_path.touch()
            temporary_path.replace(path)
        except OSError:
            return False
    return True
